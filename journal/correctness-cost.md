# What the correctness fixes cost the on-sale

## Problem

The fixes after `0a32697` may cost the on-sale at most 3%. No loss is visible on PostgreSQL. The
embedded engine lost 9.7%, and [0.3% after the changes below](#second-measurement). Part of that
recovery comes from savings elsewhere, not from removing what the fixes added.

## Measurement

`0a32697` and `7cd46b6` ran alternately, three times each, in an otherwise idle 32-core VM. Each run
had new clusters of 4 replicas at scale 20, in a closed loop. No run had an anomaly or a failure.
The script was changed to sample CPU throughout the measured time.

```sh
scripts/measure-on-sale postgres 4 20 "--warmup 23 --duration 10 --connections 256" \
  "--warmup 2 --duration 3 --variant counter" \
  "--warmup 3 --duration 4 --variant best-available --connections 16"
scripts/measure-on-sale embedded 4 20 "--warmup 20 --duration 10 --connections 256"
```

| transactions per second | `0a32697` | `7cd46b6` | change of the median |
|---|---|---|---|
| PostgreSQL, on-sale | 36,839; 43,175; 50,691 | 45,592; 50,746; 50,135 | +16%, which is noise |
| Embedded, on-sale | 69,089; 72,513; 73,102 | 65,491; 68,488; 63,820 | **-9.7%** |
| PostgreSQL, `counter` | 4,387; 5,165; 5,790 | 5,480; 5,498; 5,171 | +6%, which is noise |
| PostgreSQL, `best-available` | 1,130; 1,390; 1,499 | 1,202; 1,203; 1,249 | -13%, inside the old range |

The noise exceeds 3%. The first run of `0a32697` waited 105 CPU-seconds for the host, and the others
1 to 6. The driver's code did not change, so its CPU per transaction indicates the noise. The best
PostgreSQL runs differ by 0.1%. The embedded ranges do not overlap, so that loss is probably real.

| on-sale, µs of CPU per transaction | `0a32697` | `7cd46b6` |
|---|---|---|
| PostgreSQL: executing backends | 149.6; 148.2; 139.2 | 135.5; 134.0; 130.4 |
| Apply | 45.5; 43.3; 40.3 | 39.9; 39.6; 39.7 |
| Agents | 68.8; 64.8; 58.2 | 61.0; 57.9; 59.3 |
| Dispatchers | 86.3; 82.3; 75.4 | 78.7; 75.3; 75.5 |
| Certifiers | 59.6; 51.6; 45.8 | 52.0; 44.0; 44.4 |
| Driver | 78.7; 70.9; 64.8 | 66.4; 65.0; 65.8 |
| Total, with the other server processes | 497; 468; 430 | 441; 422; 421 |
| Embedded: replicas | 47.3; 46.1; 43.7 | 52.4; 45.6; 50.7 |
| Dispatchers | 56.4; 53.6; 53.2 | 59.4; 57.4; 61.5 |
| Certifiers | 36.9; 36.5; 33.9 | 40.2; 36.8; 40.6 |
| Driver | 56.2; 54.3; 51.6 | 56.8; 53.0; 58.0 |
| Total | 197; 190; 183 | 209; 193; 211 |

The totals of `best-available` were 7,994, 6,089 and 5,402 µs before, and 5,882, 5,806 and 5,802 after.

## Statement log

With `log_statement = all` on PostgreSQL 15, both builds run the same statements for the on-sale. Updates
are captured with `RETURNING`, between `BEGIN` and `ROLLBACK` and with no other statement. Reads run
without `BEGIN`. The result cache answered all but 17 `event_details` (16 before), and two fifths of the
section maps, which needs scopes. The log does not show when a `ROLLBACK` is sent, or the size of a
read group. The only new recurring statement is the periodic sample of the WAL position: 76 in the run.

## Causes removed after the measurement

Their effect on the rate was not measured. The shares are of Java samples, on an overloaded machine.

| cause | change | share |
|---|---|---|
| The result cache's key listed the session's maps, so each read encoded them again | The key has a `SessionState` without variables, whose encoding is memoized | Encoding maps: 3.0% of a dispatcher before, 0.1% after |
| `Batch.hasRelativeTime` built a stream for each stored result | A loop | 2.6% before, with the regular expression that remains |
| Each plan lookup hashed the statement's new `Signature` | `Statement.hashCode` omits it | 2.1% of an embedded replica before, 0.3% in `0a32697` |

## Second measurement

`0a32697` and `01d2e2b` then ran at the same time at 10,000 per second, under async-profiler on a shared
machine. The embedded replicas used 7% more CPU, the dispatchers 1% more, and the certifiers 0 to 6% more
on their request loop. A dispatcher allocated 12% more, and a replica 5% more.

| cause | change | share |
|---|---|---|
| `SequenceDrawer.close` cancelled a future, which records a stack trace, in every transaction | It completes the future | 2.1% of an embedded replica |
| Every session had its own instances of its state, which compete for the codec's 2,048 slots | Sessions with equal settings share one | Not separated; `RecordCodec.write` and its callees were 6.4% of a dispatcher |
| A certifier verifies one file every 10 s | Kept: it is a check | Not visible in the CPU samples |
| An undo entry and a portal for each Bind | Kept | About 1% of a dispatcher |

[Other savings](cpu-per-transaction.md) offset what remains. The candidate below is `01d2e2b` with only
`62b84a8` and `dbca829`. It ran alternately with `0a32697` in an idle 32-core VM, with the embedded
command above and no anomaly or failure.

| embedded on-sale | `0a32697` | candidate | change of the median |
|---|---|---|---|
| Transactions per second | 69,348; 68,847; 68,814 | 68,653; 68,155; 74,314 | -0.3% |

The dispatchers' four loops were saturated in all six runs. The median of `0a32697` is 5% below that
of the first measurement, so the 9.7% probably included noise. `7cd46b6` was not run again.

## Open

At 5,000 per second on the embedded engine, the cache answered 40.7% of reads, against 42.4% in
`0a32697`, and at 10,000 it was 41.1% against 42.5%. The cause is unknown. The guess was that longer keys
shorten the life of the entries, but on PostgreSQL at 2,500 per second, short keys left the share at 48.5%.
