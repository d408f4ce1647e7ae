# An embedded cursor saw the writes that followed its Bind

Found by a model that tested the client drivers.

**Symptom.** asyncpg opened a cursor, deleted the rows, and then fetched none.

**Cause.** A portal was planned and run at its first Execute, on the transaction's current workspace.

**Fix.** A query's portal keeps the immutable tables and the catalog of its Bind, and runs on those. Two cases get
`0A000`: a query with row locks or side effects after an intervening write, and any portal after a change of `search_path`,
which read another table.

**Cost (reasoned).** An open portal retains the rows that its transaction has replaced since.

**Tests.** `clients_embedded_cursor_sees_later_writes.py`, `OperationsTest.portalReadsTheStateAtItsBind` and the test after it.
