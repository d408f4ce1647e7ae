# DDL and triggers failed after 2^31 transaction ids

**Symptom.** On a server past 2^31 ids, DDL at `READ COMMITTED` got `22023`, and so did triggers once a routine had `SET LOCAL`.
At snapshot isolation, `ADD COLUMN` rebuilt an older index. A home replica uses that many ids in days.

**Cause.** `is_own_row` tested `age(xmin) <= 0`. A frozen row keeps its raw `xmin`, which then looks like a future id, and after
2^32 ids can equal one of the current transaction.

| option | outcome |
|---|---|
| Count ids beyond the server's next id as foreign | Not built. SQL has no function for the next id: a snapshot's `xmax` can be below the ids of live subtransactions. It also misses equal ids. |
| Bound the distance to the own id | Not built. A long migration with a savepoint can exceed any bound. |
| Read `HEAP_XMIN_FROZEN` from the row's header with `pageinspect` | Chosen. It is exact, because a row that is not frozen is within 2^31 ids. |

`is_own_row` therefore takes `tableoid`, `ctid` and `xmin`. It reads a page only for a row whose `xmin` is not older than the
transaction. **Cost (reasoned):** while old catalog rows look new, which is half of the time, DDL reads a page for each such row that it scans.

| other use of ids | finding |
|---|---|
| Renumbering of expressions, `CLUSTER` | Had their own `age(xmin)`, and now call `is_own_row`. |
| The scan after `COPY` compares `xmin` and `cmin` | Could select a frozen row in an old page. It excludes those after the first wraparound. No test forces both to be equal. |
| Lock records in the WAL, multixacts, the import's snapshot | Use modular differences, and are correct. |
| Events, in-place commits, `txid_current()` | Use 64 bits. |
| Hashes of catalog versions, `xmax = 0` | Freezing does not change what they compare. |

**Test.** `recovery/test_transaction_id_wraparound.py` failed with `22023` while any old call remained.
