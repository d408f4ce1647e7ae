# A sequence started again at 1 long after its drop was skipped

Found by a model that tested the operator's tools.

**Symptom.** A replica applied a `DROP TABLE` that an operator then skipped. After a base backup and 1,024 other dropped
counters, the table's serial column repeated its values.

**Cause.** That replica had marked the counter as dropped, and nothing removed the mark.

**Fix.** The decision removes every mark from the skipped version on. The remaining replicas repeat the drops of later versions when
they apply them.

**Rejected.** Removing the mark at a draw: an idle sequence would still be evicted, and an old transaction may draw after a real drop.

**Cost.** One pass over the counters for each skip. **Test.** `test_skipped_drop_resets_sequence.py`.
