# A failed setval rewound its sequence later

Found by a model that tested the core under faults.

**Symptom.** A `setval` got `57014` on a partitioned replica. It took effect when the partition ended, and committed
rows got duplicate numbers.

**Cause.** The agent repeated an unconditional command without a limit.

**Fix.** The agent first reads the counter's position, and continues only while the statement runs. The command is
conditional on that epoch and value. After a rejection, the next attempt allows twice the distance that concurrent draws
have moved the counter, so that it succeeds on a busy sequence too.

**Not covered.** If such a later attempt is delayed in the network, it can still undo draws within that distance.
A delayed command also takes effect after its error if nothing has drawn meanwhile, even if a client has read
`last_value`. `history_failed_setval_rewinds_idle_sequence.py` shows that, and is expected to fail.

**Cost (reasoned).** One more certifier request for each `setval`, and several on a busy sequence. The log has the new
command `ReplaceExpectedEpoch`.

**Tests.** `history_failed_setval_rewinds_sequence_later.py`, `CertifierStateTest.delayedSetvalUndoesNoLaterDrawOrSetval`.
