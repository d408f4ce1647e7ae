# A stored `ctid` made a routine delete another row

Reasoned in [indirect values](../indirect-values.md), and reproduced by a model that tested isolation.

| | |
|---|---|
| Symptom | A `ctid` was stored as text on one replica. On another, a routine assigned it to a `tid` variable and deleted a different row. |
| Cause | The refusal looked for literals, casts and columns of the type `tid`. PL/pgSQL converts a value on assignment without any of them. |
| Fix | Code that looks a row up by `ctid` gets `0A000` unless it, or its statement, also selects a `ctid`. So does code in which a query without `ctid` assigns a `tid` variable. |
| A second cause | A statement on a view with `ctid` was checked only until its analysis had arrived. Such a statement now has unknown tables, so every execution is checked. |
| Correction | A model that retested this found that a column or variable named `tid` caused the refusal. Only the type of a declaration counts now. The test is `acceptsSelectedRowAddressBesideTheNameTid`. |
| A third cause | A routine that also selected a `ctid` could use a stored one from a record. An analysis of the text then required each value of a `tid` variable, parameter or result to name a `ctid`, its alias or another such variable. Refusing every routine that compares `ctid` was not built, because deleting in batches by `ctid` is ordinary SQL. |
| Replacement | [Casts](selected-ctid-refused.md) have replaced that analysis. A stored text in dynamic SQL is still missed. |
| Cost (reasoned) | None beyond the refusals. |
| Test | `IndirectValuesTest.refusesRowAddressThatARoutineAssignsFromText` and `isolation_stored_ctid_through_record.py` |
