# A base backup stored a corrupt page

Found by two models, which tested durability and the operator's tools.

**Symptom.** One bit flipped on a replica's disk, in a page that its server had cached. The next base backup passed its
comparison, and replaced the intact backup and the log. After the replicas lost their disks, the table was unreadable.

**Cause.** The comparison runs queries, which read the server's buffers and no index. Nothing checked the copied bytes.

**Fix.** `PostgresImage` checks what it reads, for backups, rebuilds, imports and restores.

| bytes | check |
|---|---|
| A page of a table or index | Its checksum. A failing page is read again for 2 s, because a read can overlap a write. Its LSN excuses nothing, because that can be what is corrupt. |
| A page of zeros | The server's own copy must be new, or changed since the backup began. A B-tree with a new page must pass `amcheck`. |
| A page that the server has cached | Its LSN on disk must not be older than the cached one, unless the page has changed since the backup began. |
| The control file | Its CRC. |
| The WAL | `pg_waldump` reads the image's range. |

A failed check closes the image, and a corrupt page has the source rebuilt. The first check of zero pages queried their
rows. It missed indexes, and planned a client's index expressions as the superuser, so it now uses `pageinspect`.

A model that retested this fix found two more losses: a lost write that leaves an older valid page on disk while the
newer one is cached, and a zeroed index page that is not cached. The LSN comparison and `amcheck` cover them.

For GiST, GIN, SP-GiST, BRIN and hash indexes, `IndexLinks` reads the links in the index's pages, and none may lead to a page
of zeros (`durability_backup_stores_zeroed_gist_page.py`). It runs only for an index that has such a page.

**Not covered.** Files without a checksum, such as `pg_xact`. The only replica of
a cluster has no witness, so a zeroed page that is not cached passes there.

**Cost (reasoned).** One checksum for each copied page, and a second read of the image's WAL and of the cached pages.
DDL on a B-tree's table waits for its check.

**Tests.** `PostgresImageTest` has each fault. `durability_backup_stores_corrupt_page.py` failed before the fix, and
so did the retest's two scripts, whose faults that class now has.

**A lost write of an uncached index page** needs a server that starts on the copy, and certifiers have none. So `RestoredIndexes` runs
`REINDEX` when a backup is used, before the replay (`test_backup_stores_outdated_index_page.py`). `amcheck` with `heapallindexed` was not built: it covers only
B-trees, finds no entry that a `VACUUM` has removed, and also reads each table once for each index. A seed is exempt, because its indexes were just
built. So is a copy of a peer, whose point is to be faster than a restore; it has the indexes with which that peer serves.
