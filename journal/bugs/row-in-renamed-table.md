# A row was stored in the wrong table

Found by a model that tested the applier. A transaction renamed a table, created another with the old name, inserted
into the first and ended with `SET TRANSACTION READ ONLY`. Every replica stored the row in the second.

The extraction wrote the final names of the tables as events, and skipped that in a read-only transaction. It now
returns them without writing. The check for references to dropped objects was skipped for the same reason, and now
writes nothing either. The fix has no cost (reasoned).

The tests are `usesFinalNamesOfTransactionThatEndsReadOnly` and `refusesDanglingReferenceOfTransactionThatEndsReadOnly`
in `DdlReplayTest`.
