# Measurements of faults, restarts, rebuilds and long runs

These run reports are from the releases with formats 1 and 2. The virtual machines had 4 or 8 cores and a round trip of about 3 ms, through tunnels whose speed
varies. Settings are the defaults unless stated.

## Faults on separate machines

With the current fast paths, 16 PostgreSQL replicas ran `check` beside `on-sale` at 56,000 and 60,000
transactions per second through 38 power losses, partitions and pauses. There was no anomaly and no failed
`on-sale` transaction, the longest commit gap was 2.8 s, and the replicas were identical. The larger test
below, and the commit gaps after it, are those of release 0.1.0.

A PostgreSQL 15 cluster and an embedded one, both with TLS, shared their machines, so a machine's
fault hit both. Each had 3 replicas, 2 dispatchers and 3 certifiers. Two of the eight rounds had 5
certifiers, two of them on 2 cores, and a backup after every 16 MB of log. Scopes, the result cache
and contention control were on.

A machine for each cluster ran `check --clients 48` beside `bench on-sale` at 10,000 to 18,000
transactions per second, in six rounds also `counter` or `transfers`, and `verify` after each round.
In those six rounds a fault came about every 4 to 7 s, often before the last one's recovery had
ended. A power loss dropped unsynced writes.

| | PostgreSQL | embedded |
|---|---|---|
| Partition; in one direction | 60; 30 | 60; 30 |
| 20% packet loss, with duplicates and reordering | 7 | 7 |
| Power loss of one machine; of three; of all | 34; 4; 4 | 34; 4; 4 |
| A process killed; paused | 90; 86 | 86; 80 |
| A certifier's disk empty; old | 18; 14 | 20; 21 |
| A replica's disk empty; old | 23; 13 | 18; 14 |
| **Faults** | **383** | **378** |
| Committed transactions of `check` | 1,637,244 | 1,521,454 |
| Committed transactions of `on-sale`, in millions | 17.8 | 23.1 |
| Reads answered from the result cache, in millions | 5.8 | 7.5 |
| **Stale reads, lost commits, other anomalies or differing replicas** | **0** | **0** |

After a power loss of all machines, commits resumed 10 to 19 s after the nodes were started, while
other faults continued. The [journal](fault-verification.md) has each round, and runs with
clock jumps, flipped bits and full disks.

## Commit gaps

The longest time without an acknowledged update, in ms, after a single fault. Each cell is the range
over both engines. The load is `bench on-sale --json`, which reports the gap of every second.

| fault | one machine | separate machines (faults) |
|---|---|---|
| Leader killed | 129–171 | 178–470 (8) |
| Leader paused | 598–634 | 545–879 (8) |
| Leader cut off, in one direction too | | 538–807 (12) |
| Leader cut off from the dispatchers only | | 542–557 (2) |
| Leader without power | | 554–638 (4) |
| Follower killed or paused | 11–65 | 14–46 (4) |
| Follower cut off, or without power | | 17–26 (12) |
| Replica killed or paused | 12–24 | 9–18 (8) |
| Replica cut off, or without power | | 14–25 (4) |
| PostgreSQL server alone killed or paused | 10–21 | |
| Another client's dispatcher killed or paused | 11–17 | |
| The same cut off | | 18 (2) |

On one machine: 3 certifiers, 3 replicas and 2 dispatchers on 32 shared cores, at 3,000 transactions
per second through one dispatcher and 1,000 through the other, three times per fault and engine.
Without a fault, the gap was 12 to 16 ms. On separate machines: the other two rounds above, at 10,000
per second, in which no transaction of `on-sale` failed.

## Restart of a certifier

A follower was killed and started again under `bench on-sale --scale 100 --rate 8000`, on a local
cluster with the embedded engine. The machine was shared: its 32 cores had a load average of 60 to
105. None of these restarts caused an election, and it took 2 to 4 s to start the JVM alone.

| seconds from the start of the process, three runs | has its snapshot and a leader | is up |
|---|---|---|
| With its disk | 4.0, 4.2, 5.7 | 5.5, 7.7, 10.6 |
| With an empty disk | 4.5, 4.7, 5.2 | 8.9, 9.6, 9.8 |

It accepts entries from the first of these times. Until it is up, it replays up to
`certifier.snapshot_interval_kb` of its log, or fetches writesets.

## Rebuild

A PostgreSQL replica of 10.0 GB was wiped twice and copied from its only peer, with TLS, between two
4-core machines. The peer's machine also ran the certifier, the dispatcher and, throughout the first
rebuild, an on-sale of 1,000 transactions per second, of which none failed.

| what | result |
|---|---|
| One TCP stream, three tries | 62 to 66 MB/s |
| Source disk read; target disk write with a final sync | 825 MB/s; 272 MB/s |
| Rebuilds, from the wipe until the replica serves | 162 and 164 s, or 61 to 62 MB/s |
| Peak resident memory of the agent | 365 MB |
| Read p99 during the copy: median second; worst second | 6 ms; 20 ms |
| Longest commit gap | 56 ms |

The copy runs at the speed of the network, which is the slower device here. At this rate 300 GB
take 82 minutes. On one machine a copy reached the speed of the disk, 294 MB/s, or 17 minutes
for 300 GB ([method](backups-and-rebuilds.md)). An embedded replica must also load its
copy, which is [limited by the CPU](embedded-speed.md#rebuild) and not by the disk.

## 30 minutes under load

One 8-core machine for each engine ran 3 certifiers, 2 replicas, 2 dispatchers and the load. Each
committed 14.4 million transactions with no failure and no anomaly, and took 11 or 13 backups.

```sh
bin/lazyrep cluster up --dir DIR --engine postgres --replicas 2 --set backup.interval_kb=65536 \
  --set certifier.log_retention_kb=32768 --set certifier.segment_kb=8192
bin/lazyrep bench on-sale --dir DIR --scale 20 --rate 8000 --connections 128 --duration 1800
```

| highest MB in minutes 0–10, 10–20, 20–30 | PostgreSQL | embedded |
|---|---|---|
| Certifier: Raft log and snapshots | 304, 324, 325 | 308, 336, 329 |
| Certifier: writeset log | 71, 132, 154 | 52, 53, 56 |
| Certifier: backups | 284, 605, 398 | 46, 62, 159 |
| Replica: disk | 899, 1,254, 1,601 | 35, 119, 136 |
| Replica: resident memory of the JVM | 204, 201, 203 | 726, 975, 1,411 |
| Dispatcher: resident memory | 165, 165, 166 | 165, 166, 166 |

The database grew by 1.2 million orders, and with it the replicas, the backups and the log between
two backups. The longest commit gap was 67 ms. On PostgreSQL, the read p99 was 16 ms in the median second
but over 100 ms in 53 seconds after the warm-up; the cause was not isolated.

A certifier's heap stayed under 200 MB after each collection in another 30 minutes, at 1,500
transactions per second with a sixth of the default window. Its resident memory is higher, and depends
on how far the collector enlarges the heap ([figures](certifier-memory.md)).
