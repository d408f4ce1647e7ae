# An online import could not resume after a power loss

Found by a model that tested the import.

**Symptom.** Each resumption failed at the zeros that the file system had left in the change file.

**Cause.** The reader tolerated a file that ends inside a message, but parsed unsynced zeros as messages.

**Fix.** A zero byte where the protocol has none ends the file, and the next file repeats what was not confirmed. Zeros
in bytes that had been synced look the same; the comparison before the cutover then finds the missing rows.

**Cost (reasoned).** One more pass over each value.

**Tests.** `deliversEachChangeOnceWhereverAPowerLossLeftZeros` in `SpoolReaderTest`, and
`suspected_zeroed_spool_tail_prevents_resumption.py`.
