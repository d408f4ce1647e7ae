# The figures of release 0.1.0

These were the documented figures of commit `0a32697`. Later work is compared with them.

The workload is `on-sale` of the [benchmark](../docs/benchmark.md), at scale 200 and through pgjdbc. Goodput is
the highest rate with a p99 within the limit for reads and for updates. No run had an anomaly. The peer
is a PostgreSQL 15 primary whose commits wait for 15 standbys (`remote_apply`).

| setting | target | measured | peer |
|---|---|---|---|
| 16 replicas on one 32-core machine, p99 25 ms | 60,000, and 4 times the peer | **Missed:** 40,700 to 47,500 | 58,300 to 59,600 |
| 16 four-core VMs, p99 100 ms | 60,000 for 10 minutes, and twice the peer per core | **60,000**, at 2.9 times the peer per core; at most 2.0 times with a larger primary | 14,000 to 22,000, over the limit |
| 16 eight-core VMs | Goal: 270,000 | 80,000 | |

One plain PostgreSQL server reaches 129,000 to 156,000 per second in a closed loop on 32 cores. It is
the better choice while the data fits it and failover is not needed.

## One machine

16 PostgreSQL 15 replicas, 3 certifiers, 2 dispatchers and the driver share one 32-core AMD EPYC VM,
with default settings and 512 connections. The three systems ran alternately, three times, in steps of
7 s. The host took CPU from the first `baseline` run. The peer's standbys run without `fsync`.

| per second | `baseline` tag | lazyrep | `remote_apply` |
|---|---|---|---|
| Goodput | 10,379; 17,822; 16,425 | **40,656; 46,578; 47,468** | 59,589; 58,345; 59,441 |
| Closed loop | 24,607; 27,050; 28,333 | 52,602; 55,984; 57,730 | 51,645; 41,180; 41,985 |
| Reads at the median goodput, p50/p99/p99.9 in ms | 2.6/6.2/8.2 | 3.4/14.4/22.2 | 0.5/2.2/7.8 |
| Updates, the same | 6.9/13.6/16.8 | 7.2/24.5/30.8 | 7.4/19.1/28.5 |

![The p99 of updates in every step of the nine searches](goodput.svg)

```sh
scripts/measure-on-sale postgres 16 200 "--connections 512 --warmup 35 --duration 5" \
  "--connections 512 --goodput --warmup 3 --duration 7"
bin/lazyrep bench on-sale $(scripts/remote-apply-peer start /tmp/peer) --scale 200 \
  --connections 512 --goodput --warmup 3 --duration 7
```

Near its goodput lazyrep uses 26 cores: 6.1 for execution, 4.8 each for apply and the dispatchers, 4.1
for the agents, 3.4 for the driver and 2.3 for the certifiers. The limit is the latency of transactions
with several statements, each of which passes a dispatcher and an agent. The
[journal](one-machine-tuning.md) has the roofline.

Five replicas serve nearly all transactions, and the others apply every 150 ms. In an overloaded closed
loop two of those trailed by 0.7 and 2.6 s.

### Failures and other loads

One run each, on a slower host whose closed-loop rate was 39,700 to 40,700.

| load | result |
|---|---|
| 25,000 per second, without a failure | In a second, p99 is 9 to 22 ms for reads and 16 to 42 ms for updates. One last second had 40 and 207. |
| A replica is paused for 3 s, applies nothing for 3 s, or shares its cores with 6 busy loops | p99 is no higher. |
| The certifier leader is killed | Commits stop for 0.27 s, and latency is in those ranges again after 3 s. |
| 10,000 connections, closed loop | 32,100 per second, which is 19% less. A dispatcher uses 300 MB. |
| `browse`, closed loop | 40,600 per second, with the driver confined to 4 cores |

## Separate machines

16 PostgreSQL 15 replicas and 3 certifiers run on AMD EPYC VMs of 4 cores and 16 GB. Each of 6 client
VMs gives 3 cores to a dispatcher and 5 to a driver. The round trip is 3 ms, so the p99 limit is
100 ms. All links use TLS, the settings are the defaults, the scale is 200, and no run had an anomaly.
The network is a tunnel that uses the VMs' cores, and their hosts are shared: the p99 of one build
varies by half from minute to minute. Each row is one run, and
[the journal](separate-machines.md) has the others.

| offered per second | duration | reads, p50/p99/p99.9 in ms | updates | seconds over the limit |
|---|---|---|---|---|
| **60,000** | 10 minutes, with 3 base backups | 13/39/58 | 35/88/118 | 69 of 600, at most 164 ms; none for reads |
| 60,000, on 10,000 connections | 12 s | 11/40/67 | 27/79/114 | 0 |
| **72,000** | 12 s | 13/39/54 | 32/86/107 | 0 |
| 72,000, on 10,000 connections, with `-Xmx512m` for dispatchers | 12 s, during a backup | 19/97/144 | 45/174/270 | 12 |
| 84,000 | 12 s, during a backup | 21/85/121 | 122/4,723/4,858 | 12 |

At 60,000 a replica uses 2.2 cores, 0.55 of them for apply, and the certifier leader 2.3. A dispatcher
uses 1.25 cores and up to 1.5 GB, or 480 MB with `-Xmx512m`. Keep the application off its cores: on
shared cores, update p99 was 162 ms.

| same VMs | per second | cores | per core |
|---|---|---|---|
| lazyrep, with certifiers and dispatchers | 60,000 | 94 | 640 |
| `remote_apply` with 15 standbys | 14,000, at an update p99 of 168 ms | 64 | 220 |
| The same with an 8-core primary, not driven further | 22,000, at 213 ms | 68 | 320 |

### Failures at 60,000 per second

![The p99 of reads and updates in every second, with four failures](failures-p99.svg)

| failure | effect |
|---|---|
| A replica is paused for 3 s, applies nothing for 3 s, or shares its cores with 12 busy loops | Every second is within the limit, also when the replica returns. In a run on noisier hosts, update p99 was 94 to 146 ms with and without these failures. |
| The certifier leader is killed | Commits stop for 0.45 s, and the backlog is gone 2 s after the kill; 5 s in the noisier run. No transaction fails. |
| `burst`, with 50,000 updates per second for 10 s | 16,000 per second are admitted, and the rest time out in the driver. Read p99 is 75 to 133 ms, and over the limit in 3 of the 10 seconds. Latency is normal 5 s after the end. |

### 8-core VMs

With 8 cores for each replica and certifier, and 9 client VMs, goodput is **80,000** per second (p99
34 ms for reads, 77 ms for updates). 110,000 commit at 51 and 113 ms, and 130,000 overload it. The
limit is apply, which uses one connection: near 21,500 updates per second it takes 0.8 cores, while
the replica uses 3.5 of its 8. More replicas or cores do not raise it.

### Commands

[Install](../docs/operations.md#install) the nodes, and start each dispatcher with `taskset -c 0-2`. Load once
with `--scale 200 --load-only`, and then run this on each client VM, with its own `N`:

```sh
taskset -c 3-7 lazyrep bench on-sale --hosts THIS_HOST:SQL_PORT --password-file password --skip-load \
  --rate 10000 --connections 800 --update-connections 350 --limit-ms 100 --warmup 30 --duration 600 \
  --driver-index N --start-at 2030-01-01T12:00:00Z --json > N.json
lazyrep bench merge ?.json
```

## Other workloads

`scripts/measure-workloads` ran once on 3 replicas and once on a plain server, on 16 cores that other
work kept busy, so only the ratios are meaningful. Use [`import`](../docs/import-and-backup.md) for bulk data.

| workload | lazyrep | plain PostgreSQL |
|---|---|---|
| `pgbench -S`, prepared; with literals | 25,100; 15,400 per second | 70,000; 43,400 |
| `pgbench -N`; TPC-B | 1,600; 360 per second | 13,200; 2,550 |
| Transactions of 20 statements | 680 per second | 3,380 |
| A read and an update in one of 1,000 tables | 4,700 per second | 11,900 |
| `SELECT` of 1,000,000 rows | 0.9 s | 1.1 s |
| `COPY` of 1,000,000 rows, and a read | 14 s | 2.9 s |
| `pgbench -i -s 20` | 54 s | 3.5 s |
| Creating and filling 1,000 tables | 183 s | 8.7 s |
| One client's read; update | 4.0; 12.6 ms, and 0.7; 2.9 ms on cores of its own | 0.16; 0.54 ms |
