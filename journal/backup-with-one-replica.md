# Base backups while one replica serves

**Problem.** A backup had to be compared with a second replica. While only one of several served, the log grew until the certifiers
refused updates, and only a second replica could end that. A model that tested the operator's tools found it.

**The risk of a fix.** A backup without comparison truncates the log, which makes any logical damage of its replica permanent. The log
cannot be the witness: a writeset has only the new image of an updated row, so the certifiers cannot maintain a checksum of a table.

| option | result |
|---|---|
| Never omit the comparison | The former behaviour. The loss of all replicas but one eventually stops all updates. |
| A second engine that replays the backup and the log | Not built. It needs the disk of a replica, and adding a replica does the same. |
| Store the backup, but keep the older one and its log | Not built. It frees no space, and a rebuild would have to ignore it. |
| Omit the comparison at once | Rejected. Each rolling restart of two replicas could cost one. |
| Omit it after a further quarter of the interval, or on low disks, and only if no other replica answers | Chosen. |

Such a backup is as well checked as that of a cluster with one replica: pages, indexes and WAL. A replica that answers without serving
will soon be a witness, or it has failed to apply a commit, which is evidence against the serving one. So it still prevents the backup.

**Overdue backups.** A backup that is too slow never fails, so the health stayed `ok`. It is now overdue at two intervals after the last
one that a quorum holds. `/health` still answers 200 then, because a rolling restart waits for that status.

**Tests.** `test_no_backup_with_one_replica.py` and `test_overdue_backup_degrades_health.py`.
