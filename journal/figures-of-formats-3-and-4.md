# The figures of formats 3 and 4

The workload is `on-sale` of the [benchmark](../docs/benchmark.md), through pgjdbc, on PostgreSQL 15 with default
settings. Goodput is the highest rate with a p99 within the limit for reads and for updates. The peer is a
PostgreSQL primary whose commits wait for its standbys (`remote_apply`). **Most targets are missed.**

[Performance](../docs/performance.md) has the current figures. These describe commit c1b740d, except for the [cost of the later fixes](#cost-of-the-fixes-of-format-4).

| setting | target | measured |
|---|---|---|
| Goodput, 16 four-core VMs, p99 100 ms | 100,000 | **Missed:** 70,000 |
| Ten minutes there at 60,000, with backups | update p99 50 ms; no second over 100 ms | **Missed:** 108 and 77 ms; 208 and 20 seconds |
| Goodput, 16 eight-core VMs | 200,000 | **Missed:** 120,000 has a p99 of 113 ms |
| Median at light load: read; update | 1.3; 2.3 times one server | 1.3; **missed:** 2.8 |
| A dispatcher's CPU per transaction | 60 µs | **Missed:** 170 µs on VMs |
| Apply on eight cores | 40,000 per second at a lag p99 of 25 ms | **Missed:** 36,000 at over 100 ms, and 24,000 at 50 to 100 ms |
| Catch-up on eight cores | 80,000 per second | **Missed:** 69,000 |
| Data of four times the cache | 60,000 | **Missed:** about 45,000 committed; 30,000 within the limit at three times |
| Migrations at 60,000 | no failure; no second over 200 ms | No failure on eight cores; **missed** in 8 of 600 seconds |
| One 32-core machine | 1.25 times the peer | **Missed:** 0.6 times |
| Interactive workloads | half of one server | **Missed:** 0.2 to 0.35 |
| Contended workloads | the peer's rate | **Missed:** 0.3 to 0.7 |
| `counter` | 8,000 per second | 11,600 to 13,500, and 8,400 between VMs |
| Bulk loads and new tables | 3 times one server's time | **Missed:** 3 to 5 times, in the median |

One plain PostgreSQL server reaches 129,000 to 156,000 per second in a closed loop on 32 cores. It is
the better choice while the data fits it and failover is not needed.

## Separate machines

16 replicas and 3 certifiers each have a VM. Each of 10 client VMs gives 3 of its 8 cores to a dispatcher, or 4 from
100,000 per second on eight-core replicas, and the rest to a driver. The scale is 200, and all links use TLS. The
network is a tunnel on the VMs' cores, with a round trip of 3 ms when idle and 5.5 ms or more under load. **The hosts are
shared**: they took up to 3.4 cores from a VM, and one build's p99 varies by a factor of two. Latencies are p50/p99 in ms,
from single runs of 10 s unless stated. No `on-sale` run had an anomaly. The journal has
[the builds](figures-on-separate-machines.md) and [the roofline](designs-measured-alone.md#roofline).

| four cores at 70,000, alternately | reads | updates |
|---|---|---|
| lazyrep | 12/39, 11/164, 12/37 | 36/90, 32/212, 35/81 |
| Release 0.1.0 | 17/52, 19/100, 18/70 | 61/134, 66/494, 63/172 |

| cores | offered | reads | updates |
|---|---|---|---|
| 4 | 60,000 for 10 minutes, with three backups; one replica's VM was lost | 14/47 | 41/108 |
| | The same on 15 replicas, with 4,000 open holds and a forgotten transaction | 11/35 | 32/77 |
| | 60,000 with 10,000 connections, against 6,000 | 11/42, against 11/33 | 36/90, against 35/78 |
| | 80,000 | 11/52, 12/73 | 27/87, 29/135 |
| | 90,000 | 18/112, 15/65 | 48/175, 38/133 |
| 8 | 100,000 | 17/63 | 50/141 |
| | 120,000 | 15/56 | 41/113 |
| | 140,000, of which 117,000 committed | 1,025/1,160 | 109/346 |

![The rate with 1 to 32 replicas](scaling.svg)

32 replicas have a p99 of 101 ms at 80,000, and 138 ms at 100,000.

At 300 per second the median is 3.4 ms for an uncached read, 9.9 for `hold` and 16.0 for `pay`. One server
took 2.7, 3.6 and 10.4 ms, on other VMs of the same kind.

The peer, with an 8-core primary and 6 four-core standbys, met the limit at no rate. It committed 30,000 per second at an
update p99 of 215 ms, and fell behind at 40,000. That is 940 per core, against 850 for lazyrep at 90,000 with its
certifiers and dispatchers, so the target of twice the peer per core is **missed**.

### Failures and bursts at 60,000

| event | effect |
|---|---|
| The leader is killed, three times | Two or three seconds with a p99 of 120 to 770 ms, and no failed transaction |
| It restarts | It is up in 7, 8 and 17 s (target 5), and causes no election |
| A dispatcher is killed | Two seconds up to 164 ms, with no loss of throughput |
| An eight-core replica is paused for a minute | No failure; it catches up in 11 s |
| `burst`, with 50,000 updates offered per second | Four cores admit 18,000, and eight 28,000. Read p99 is 105 to 350 ms throughout, and normal 2 to 4 s later. |

### Data larger than memory

At scale 4,000, with 5.3 GB of data and 1.3 GB for shared buffers and page cache, four-core replicas commit about three
quarters of an offered 60,000. Each reads 30 to 40 MB per second and has no idle core. With 4.5 GB and
1.5 GB, 30,000 is within the limit, at 2,100 disk reads per replica and second. Base backups were off.

### Migrations at 60,000

Eight-core replicas, scale 4,000, base backups off. No transaction failed, and update p99 over the ten minutes was 92 ms.

| statement | duration, s | seconds over 200 ms |
|---|---|---|
| `ADD COLUMN` on 40 million seats | 0.5 | 1 (209 ms) |
| `INSERT` of 5 million rows in another table | 97 | 0 |
| `UPDATE` of them | 165 | 4 (up to 358 ms) |
| A rewrite of that table | 19 | 3 (up to 627 ms) |
| `DELETE` of them | 87 | 0 |
| `CREATE INDEX CONCURRENTLY` on the seats | 171 | 0 |

Four-core replicas have no capacity for bulk jobs at this rate: updates were throttled, and 1.2% of transactions timed out.

### Commands

[Install](../docs/operations.md#install) the nodes, and start each dispatcher with `taskset -c 0-2`. Load once
with `--scale 200 --load-only`, and then run this on each client VM, with its own `N`:

```sh
taskset -c 3-7 lazyrep bench on-sale --hosts THIS_HOST:SQL_PORT --password-file password --skip-load \
  --rate 6000 --connections 600 --update-connections 250 --limit-ms 100 --warmup 30 --duration 12 \
  --driver-index N --start-at 2030-01-01T12:00:00Z --json > N.json
lazyrep bench merge *.json
```

## One machine

All nodes and the driver share one 32-core VM. With 16 replicas, scale 50 and 512 connections in a closed loop, lazyrep
commits 50,000 per second on a quiet host, and the peer with 6 standbys 74,000 to 83,000.

```sh
scripts/measure-on-sale postgres 16 50 "--connections 512 --warmup 28 --duration 6"
```

The rest has 3 replicas and 32 clients, with prepared statements. A range covers three runs of 3 to 5 s.
`scripts/measure-workloads` runs the first table's workloads.

| per second | lazyrep | one server |
|---|---|---|
| `pgbench -N` | 7,500 to 7,900 | 22,000 |
| sysbench | 2,000 to 2,200 | 11,000 |

`scripts/measure-workloads locking` runs the next table's workloads. Its figures are from 10 cores of a busy machine, where equal runs
differ by 30%. A single figure is one run. One thread of the home's agent [bounds them](locking-speed.md#what-remains).

| contended, per second | `READ COMMITTED` | peer with 2 standbys | snapshot isolation | peer |
|---|---|---|---|---|
| pgbench TPC-B at scale 10 | 1,090 to 1,470 | 5,280 | 870 | 2,380 |
| An ORM's checkout of 19 statements | 450 to 710 | 3,120 | 460 | 3,530 |
| Claiming a seat with `SKIP LOCKED` in a subquery | 2,520 to 2,810 | 8,200 | no result | 7,330 |
| One of four advisory locks, a count and an insertion | 250 to 330 | 3,390 | 230 to 310 | 3,170 |
| Transfers from a few hot accounts | 770 to 900 | 3,420 | 730 | 3,200 |

There, the on-sale at `READ COMMITTED` makes 0.6 to 0.7 of its rate at the default level.
Between VMs, `best-available` makes 920 to 960 holds per second at `READ COMMITTED`, and 510 at snapshot isolation.

| seconds | lazyrep | one server |
|---|---|---|
| `COPY` of a million rows | 5.3 to 6.8 | 1.7 to 2.8 |
| `pgbench -i -s 100`, one run | 51 | 11 |
| Creating 300 tables | 5.7 to 6.3 | 0.8 to 1.4 |

### Cost of the fixes of format 4

Three alternating runs of each commit, on a 32-core VM. No run had an anomaly or a failed transaction.

| per second: median (range) | c1b740d | f2d9dfe |
|---|---|---|
| `scripts/measure-on-sale postgres 16 50 "--connections 512 --warmup 28 --duration 6"` | 43,800 (41,300 to 52,900) | 50,500 (40,300 to 51,900) |
| TPC-B at scale 10, `READ COMMITTED`, 3 replicas: `pgbench -M prepared -c 32 -j 4 -T 8` after 12 s of warm-up | 2,260 (2,180 to 2,510) | 780 (730 to 830) |

The on-sale varies with the host's load by more than the commits differ.
