# The applier invalidated indexes for other errors, and nothing showed it

Found by models that tested durability and the journal's unproven items.

**Symptom.** A quota that was exhausted for 5 s invalidated a partial unique index. That replica accepted a duplicate, and the other one
invalidated its index to store it. So did a helper function on the database's `search_path`, and the dead entry of a refused GiST key.
`status` said ok, and `verify` exited with 0.

**Cause.** Every error that was not a listed one of the server counted as the index's, and PostgreSQL gives XX000 for EDQUOT. The refusal
of writes was a side effect of key derivation, which an index with built-in expressions does not need.

**Fix.**

- `is_expression_error` lists what may omit a check or invalidate an index. `is_server_error` remains where a wrong guess only costs a retry.
  A client gets 40001 for such a file error, and a restore fails instead of keeping an unchecked index.
- A constraint's index can become invalid only if its expressions or comparisons are fallible. A duplicate in any other one stops the replica,
  instead of spreading its damage. Every write of a table with a fallible constraint is checked, with or without DDL.
- An index with fallible comparisons is rebuilt once before it is invalidated, which removes dead keys.
- The fallback [path](../index-settings.md) has the owner's and the database's defaults. The test showed that `verify` also failed for an
  inlined SQL function with such a helper, because planning evaluates it. `scan_table` then hides the indexes.
- `InvalidIndexMonitor` reports through the status's detail, so no message changed. Putting validity into the checksums was rejected: two
  replicas with the invalid index would outvote the one with the valid one, and two replicas alone could take no base backup.

**Later finds.** A model that retested this stopped every replica with two long `ltree` keys: GiST reports a full page with XX000, which the first
list accepted only below a client's function. XX000 now counts unless it is a file or catalog error, or comes from a B-tree on plain columns
(`test_gist_page_overflow_stops_replicas.py`). Running the tests on 0.2.0 showed that an inlined SQL function that misses its helper stopped the
cluster, because the server inlines it even for an invalid index. The fallback now prevents that inlining.

**Cost.** Not measured: one more local round trip for each commit on a table with a fallible constraint, which includes an exclusion on `text`, and one scan of `pg_index` a second. A
`REINDEX` in the applier delays that replica. A log in which 0.2.0 has accepted such a duplicate stops a replica that replays it.
`restore` stores the row, and its cluster reports the index (`test_restore_stores_old_duplicate.py`).

**Tests.** `test_disk_quota_disables_unique_index.py`, `test_replica_invalidates_index_unreported.py`.
