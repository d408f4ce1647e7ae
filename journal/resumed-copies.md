# Resuming a copy after its source restarts

## Problem

PostgreSQL ends a base backup with its session. So a restart of the source, or a receiver that was away for two minutes, discarded a copy that
takes hours at 300 GB. A rolling upgrade restarts every replica.

## Options

| option | verdict |
|---|---|
| A permanent slot, and a backup label of our own that starts before the restart | Not built. Recovery would cross a crash of the source, a forgotten slot fills its disk, and an absent receiver needs unlimited WAL. |
| A new image, and the pages with a later LSN than the old one's start | Not built. Visibility maps, copied files and files outside relations need rules of their own, and it is wrong for another source. |
| Compare the blocks' CRC32C, which the receiver has stored | Not built. Among 600,000 blocks, up to one resumption in 7,000 would keep a changed one. |
| **A new image, and the SHA-256 of each block that the receiver has** | Chosen. |

The result has exactly the bytes that a fresh copy would have read, so the choice of the source affects only the savings. The source reads and
checks every block again. What is saved is the network, the receiver's writes, and the rate limit, which is most of a backup's time under load.
Files that the new image lacks are deleted first, and longer ones are truncated. The same comparison repairs a stored backup after a corrupt
block, which used to copy all later blocks again.

A certifier waits inside its job. Otherwise the leader would give the next attempt to another certifier and replica. It waits only for a source
that is down, because any other failure is likely to recur. A first version waited five minutes in any case. The wait now depends on the copied
size, so that a small database does not delay the truncation of its log for a copy of a second.

## The WAL limit at the end of a slow backup

With `postgres.max_backup_wal_mb` = 64 and 1 MB/s beside bulk updates, a backup failed after 100 s, although its WAL was streamed. The stream ends
with the capture, and the final files, including a segment of 16 MB, were copied at the limited rate while the source released nothing. They now
have no limit, like the stream.

## Tests

`ImageDownloadTest`, `ImageCopyTest`, `RebuildTest` and `test_backup_resumes_after_crash.py`. The saving was not measured under load.
