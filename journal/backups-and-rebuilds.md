# Backups and rebuilds

## The problem

Peak load writes about 300 GB of log a day, so the log must be truncated. After that, the data must
still survive the loss of every replica's disk, and a replica that fell behind the log needs another
way back. A replica has 300 GB, and copying it must not pause apply, because apply lag is read
latency.

## Decisions

**One mechanism, the image, serves backups and rebuilds.** An image is a physical copy of the
engine's directory, addressed as checksummed blocks of 512 KiB. The receiver pulls 16 blocks at a
time and records how many are durable, which gives bounded memory and resumption. A stored backup is
the same directory as a finished rebuild's copy, with its exact position in the manifest. Restoring
to a chosen version needs only that directory and the writeset segments after it. A logical dump was
not tried: it rebuilds every index.

**An exact version without pausing apply.** PostgreSQL's low-level backup is consistent at some
point after `pg_backup_stop`, but the version there is unknown. Options considered:

| option | why not |
|---|---|
| Pause apply around `pg_backup_stop` or `pg_switch_wal` | Both end a 16 MB WAL segment and wait for the disk. |
| Start the copy once and ask it | Needs a PostgreSQL server on the certifier. |
| Read the WAL insert position between two apply batches, and zero the copied WAL after it | Chosen. Apply waits for one query and a snapshot. |

`BackupTest` checks under load that the restored engine starts at exactly the manifest's version, on
PostgreSQL 18 and on the embedded engine. The embedded engine's image is a checkpoint of an immutable
state.

**Two replicas at one version.** A marker in the log would take a version that no update made.
Pausing both replicas until they agree would stall reads behind the slower one. Instead the leader
names the version that will commit in about 50 ms, and tries again if a replica misses it. Three
replicas take a snapshot, and two compute checksums. The third does so only after a mismatch, and the
outvoted replica is rebuilt. The replicas take turns. With two replicas a mismatch cannot be decided,
so no backup is stored and `lazyrep.certifier.backup_failures` rises. The only replica of a cluster
is not compared with anything.

The comparison shows that the source was right. The blocks' checksums show that the copy is what was
read from it. No backup is test-restored.

**When to delete a replica's data.** The first version rebuilt after any four engine failures. A
wrong setting or a writeset that no replica can apply would then have wiped all replicas at once. Now
repeated failures cause one rebuild, and only while a peer is in service. The old data stays until
the copy is complete, unless the disk cannot hold both. Data with another history is moved to
`other-history-*` and never deleted, because it may hold commits that the log lacks.

**A low disk.** Each certifier logs whether it is below `certifier.min_free_disk_mb`. Updates are
refused once no majority has room. Refusing for a single low disk was rejected, because one bad disk
would then stop all commits.

**A rebuilt certifier votes only when it is complete.** It used to vote once its Raft log had caught
up, while the writesets below the snapshot and the backup could be on one other disk only.

| option | result |
|---|---|
| Delay the load of the Raft snapshot until both are fetched | Not built. The node would accept no entry for the 17 minutes of a 300 GB copy, and JRaft stores the snapshot before the load, so a restart would skip the wait. |
| Vote only for complete candidates | Not built. It helps only after a second failure, and needs a second kind of floor. |
| A marker file `raft/rebuilding`; the node acknowledges entries, but neither votes nor stands | Chosen. Acknowledgements are truthful, because the node does hold those entries. |

The marker is set when a disk is found empty, old or corrupt, and when a node below its floor installs
a snapshot. Setting it for every node below its floor would deadlock after a power loss of all
machines, when two of three logs are usually shorter than the longest. The marker caused outages of its
own, and was [removed later](voting-during-rebuilds.md).

The vote was not the worst hole. A reports a new backup and loses its disk, and B's report then makes
a quorum of one real copy. Every node deleted its old backup and truncated its log at that point,
whether or not it held the new one, so losing B lost the base. A node now does both only once it holds
the new backup itself, or lacks the space for two.

## Measurements

PostgreSQL 15, 3 replicas and 1 certifier on one shared disk, with a load average of 20 to 60 on 32
cores. One run each. Two connections probed with a read and an update every 5 ms, which is a light
load.

| what | result | read p99 / max | update p99 / max |
|---|---|---|---|
| No copy running | | 2.8 / 5 ms | 9.3 / 14 ms |
| Backup of 10.4 GB, limited to 100 MB/s | 125 s with the checksums; the log shrank from 4,864 to 523 MB | 6.9 / 52 ms | 16 / 393 ms |
| Rebuild of 9,168 MB from a peer | 31.2 s, or 294 MB/s; in service 0.6 s later; agent at 227 MB resident | 2.8 / 7 ms | 27 / 202 ms |
| `dd` with a final sync, just before | 275 MB/s | | |
| `kill -9` at 3,722 MB | resumed at 3,722 MB; `verify` passed | | |

At that rate 300 GB take 17 minutes, and a backup at 100 MB/s takes 50. The updates' tail
most likely comes from the copy's syncs on the disk that the Raft log shares here; that was not
isolated.

**A smaller window did not show a gain.** Between two machines a rebuild raised the read p99 to 19 to
65 ms. My guess was that its 16 blocks in flight fill the queue of the slowest link. The commit "Limit a
copy's block requests by their delay" sizes the window for 5 ms of queueing, and the next one removes
it. On a loopback interface limited to 50 MB/s by `tbf`, three copies of 497 MB each:

| window | MB/s | median queue, ms | longest queue, ms |
|---|---|---|---|
| 16 blocks | 50.1, 49.8, 49.7 | 2.5 | 14, 22, 8 |
| By delay | 48.3, 47.9, 48.1 | 2.5 | 14, 10, 16 |

This setup cannot confirm the guess: the kernel limits what one socket queues in its own interface,
and it used BBR. The window deserves a second try across a real switch.

## Still open

- A backup starts with an immediate checkpoint on its source. Its cost at peak load is not measured.
- A backup that its leader did not finish starts again from the beginning. Rebuilds and fetches
  between certifiers resume.

