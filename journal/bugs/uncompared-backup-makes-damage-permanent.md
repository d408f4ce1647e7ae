# An uncompared base backup made a zeroed page permanent

Found by a model that tested the journal's unproven items.

**Symptom.** One of two replicas was stopped, and the other had a heap page of zeros. Its [uncompared backup](../backup-with-one-replica.md) replaced the
log. `restore` gave 4,968 of 5,000 rows, and the returning replica overwrote its intact data.

**Cause.** A page of zeros that the server has not cached passed for one that was never used.

**Fix.** Such a backup is refused if the [page inventory](../page-inventory.md) lists the page, and the WAL has no truncation of it. The log then grows until a
second replica serves. A rebuild from the only peer is exempt, because an operator may have accepted its data.

The inventory needed two changes. It is also written at a clean stop, because it lacked the last checkpoint's pages. And the first attempt trusted a later page
with an old LSN to exclude a truncation. One query that sets hint bits renews every LSN, and the recorder then dropped the damaged page. It now reads
the WAL whenever a listed page inside a file has only zeros.

**Cost.** A stop takes up to 2 s longer. A cluster with one damaged replica takes no backup until the table is rewritten or a second replica is added.
A lost write, and a file that shrinks in service, still pass without a witness.

**Test.** `test_uncompared_backup_makes_damage_permanent.py`.
