# What the fixes of release 0.3.0 cost the on-sale

The fixes for lost commits and double sales add checks to certification, shared backends, the analysis and the apply statements.
The question was whether the main job still runs under faults, and at what rate.

## Rate

16 PostgreSQL replicas at scale 200 on an otherwise idle 32-core AMD EPYC VM, alternately, each on a new cluster:

```sh
SAMPLE_SECONDS=15 scripts/measure-on-sale postgres 16 200 "--connections 512 --open-holds 2000 --warmup 35 --duration 25"
```

| round | f5fc1e6d, committed per second | µs of CPU each | 620ab587c, committed per second | µs of CPU each |
|---|---|---|---|---|
| 1 | 43,416 (0.8 stolen cores) | 506 | 46,706 (1.3 stolen cores) | 506 |
| 2 | 66,278 | 382 | 65,003 | 387 |
| 3 | 61,904 | 404 | 52,078 (0.8 cores waited for the disk) | 423 |

The medians are 61,904 and 52,078, but the same commit varies by more than that. The one pair without a disturbance differs by 2% in rate and
1% in CPU time. The third run of the new code had a commit gap of 333 ms, and an update p99 of 143 ms against 47 to 51 in the quiet runs. Its
wait for the disk was not traced, so a cost is neither shown nor excluded. No run had an anomaly. The fixes after 620ab587c were not measured.

## Faults

After rounds 1 and 2, the same cluster ran an open loop at 35,000 per second for 32 s. The agent of replica-1 was paused for 6 s, and
then the certifier leader was killed and started again.

| round | anomalies | failed transactions | retried `40001` | longest commit gap | read and update p99 | `verify` |
|---|---|---|---|---|---|---|
| 1 | 0 | 0 | 16 | 171 ms | 2,198 and 767 ms | 16 replicas identical |
| 2 | 0 | 0 | 6 | 129 ms | 512 and 168 ms | 16 replicas identical |

Those p99 values are no measure of the faults. They include a cold driver after a warm-up of only 10 s: without a fault, f5fc1e6d had a read
p99 of 499 to 2,796 ms at 40,000 per second after one of 5 s.

## What the independent tests found

Models that had not written a fix tried to break each group of them. Every pass found something, mostly a second path to the same
mistake. The regressions were needless `40001` errors, except for three in the work on indexes and imports: one stopped every replica on large
GiST keys, one took a function from the wrong schema, and one swapped imported columns. The existing tests had passed all three.
