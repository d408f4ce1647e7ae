# Streaming the WAL of an image, and room for the next backup

## Problem

A source retained all WAL of an image until the copy ended. At 929 to 1,755 bytes of WAL for each update, a backup of 300 GB at
the peak would retain about 175 GB (extrapolated), pass its limit and start over. With scaled settings that happened, while
`status` said `ok`. Once the log had filled the certifiers' disks, the backup that would free them no longer fitted.

## The WAL

| option | result |
|---|---|
| `pg_receivewal` on the receiver | Not built. Certifiers have no PostgreSQL, and the servers no TCP port. |
| Append segments to the one manifest | Not built. Blocks are copied in order, so a segment would wait for all base files. |
| Insert segments at the receiver's position | Not built. That works only between two files, and a file of 1 GB takes 32 s at the default rate. |
| A second `ImageDirectory` beside the base files, merged at the end | Chosen. It has its own progress, so a rebuild resumes both. A complete image has the old format. |

The stream continues during the comparison of checksums, which takes an hour at 300 GB (extrapolated), and whose next round can
move the captured position. So the receiver gets segments beyond the final position, and drops them. It links the others into the
image. The source keeps the captured segment's prefix in memory before it releases that segment, because recovery must not see the rest.

`pg_waldump` checks each range before it is listed. Its ends are records that the agent writes, because the program silently skips a
record that crosses an end. It gets the segments by name: otherwise it reads the segment size from the directory's first entry, which
can be a preallocated file of zeros. That had discarded a complete backup once.

A poll for segments needs no disk, so `ImageConnection` does not count its reply as progress.

## Room

The last backup's size is no estimate of the next: the first has no predecessor, and its WAL does not recur. The log's growth is
none either, because updates add no data. So the certifiers ask the replicas.

`DiskSpace` makes a disk low when the log reaches that room. A majority of low disks stops updates, so the backup has no WAL and fits.
A backup whose WAL does not fit fails, and a later one runs in that state. Reserving unconditionally was rejected: on a disk
below two backups it would stop updates forever, although the log still has space.

The default rate stays at 32 MB/s, because a higher one was not measured against the clients' latency.

## A planned stop

The agent killed PostgreSQL after 5 s. It now waits as long as only the checkpointer and its I/O workers remain, and kills a server
whose backends outlive 10 s. A `CHECKPOINT` before the drain was not built: the replica would keep answering 200 on `/health` for minutes after SIGTERM.

## Tests

`ImageCopyTest`, `ImageWalTest`, `test_backup_streams_wal.py`, `DiskSpaceTest`, `LowDiskBackupTest`, `PostgresShutdownTest` and
`PostgresImageTest.ignoresPreallocatedWalSegments`. No test fills a real disk, and nothing here was measured above 300 MB.
