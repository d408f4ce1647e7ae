# A temporary operator changed a permanent one on one replica

Found by a model that searched for false differences in `verify`.

**Symptom.** A temporary operator named a permanent one as its commutator or negator. Only its replica then had the link, or a
new shell operator, which outlived the session. `verify` exited with 1.

**Cause.** The event trigger reports only the temporary operator, so the statement was not logged.

**Fix.** `on_ddl_end` also classifies the linked operators. The statement gets 0A000, like any that changes temporary and
permanent objects.

**Test.** `DdlReplicationTest.refusesWhatReplicasCouldNotRepeat` failed before the fix.
