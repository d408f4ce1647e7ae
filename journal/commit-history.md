# Outcomes and times of past commits

## `transaction_status` for 15 minutes

Outcomes lived in the conflict window: 786,000 ids, or 65 s at 12,000 commits per second. Fifteen minutes are
10.8 million ids.

| option | size for 10.8 million ids, calculated |
|---|---|
| A larger window | 32 bytes for each id in every snapshot: 346 MB, and about twice that in the heap |
| Ids in the writeset log, searched on demand | 24 bytes for each, but a new stored writeset, and a scan of gigabytes for each query |
| A Bloom filter | Rejected: a false "committed" loses an order |
| **One bit for each id** | **1.4 MB** |

An event loop numbers its ids consecutively, so a block of 4,096 ids takes 512 bytes. 8,192 blocks hold 33
million ids in 4 MB. Sessions and aborts use numbers too, which is why the capacity is three times the need.

With these blocks and the times below both full, their file in a snapshot has 7.5 MB, beside about 60 MB of the
window. On a machine with a load average of 110, the snapshot thread wrote it in 45 to 84 ms, and a restart read it
in 56 to 79 ms, or 387 ms in a cold JVM. Copying the bits for it held the event loop for 6 to 24 ms there, so blocks
are now copied only when they next change.

Only commits are recorded. An id that has left the window can never commit, so a clear bit means aborted, provided
that no block that could hold its commit has been evicted. The version of the last evicted commit decides that,
and a snapshot of an older format starts with its own version there. Only status queries use the bits: they know a
commit's version only as an upper bound, and a resubmitted writeset needs the exact one.

## Restore to a time

| option | why not |
|---|---|
| A time in each writeset | The record is positional and released, and every replica would receive it. |
| A marker version each second | An idle cluster would commit for ever, and versions would no longer count updates. |
| `backup` notes its own time | Only as precise as the interval between backups. |

The leader logs the second of its clock before the first request in that second. The state keeps the range of
versions of each second, and `backup` copies them. Ranges, not marks, let `restore` see a gap, such as the
versions of an older release, and refuse instead of including commits after the requested time.

Times are not forced to rise, because one jump forward would then spoil all later ones. `restore` stops before
the first commit at the requested time or later, so a clock that went back makes it restore less, never more.
