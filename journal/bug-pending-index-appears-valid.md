# pg_dump can include a pending index

**Found** by a model that ran dumps beside concurrent index builds: 2 of 22 had one. **Open,** and no fix was built.

**Cause.** The local build commits `indisvalid`, and `index-changes.sql` clears it in a later transaction.

**Test.** `clients_pending_index_appears_valid.py`, an expected failure.
