# Key ranges instead of table locks

## Problem

An `UPDATE` or `DELETE` of 2.6 million seats that nobody else touched blocked all writers of the table for 27 to 40 s, because a table
with over a million changed rows was locked as a whole. It also got `40001` once its snapshot had left the conflict window, which lasts
65 s at the peak. At 300 GB, 5% of the seats are 140 million rows, whose keys no certifier can keep.

## Options

| option | verdict |
|---|---|
| Lock the scopes that writesets already list | Not built. A key of one column has a scope for each row. Row locks and references list no scope, so safety would depend on each kind of key having a matching scope. |
| A Bloom filter | Not built. It needs about 34 bits for each key, or 600 MB. |
| Trust the origin's native locks up to its applied version | Not built. They miss the references and row locks of other replicas, and updates that cancel. It would not shorten the table lock either. |
| A second, ordered key in each writeset | Not built. Every update would pay for it. |
| **Conflict keys that keep the order of integers, and bounded supersets of them in the certifier** | Chosen. No message changed. |

## Invariant

The certifier refuses or delays a writeset if one of its keys is in a *superset* of the conflicting keys. `RangeSet` only ever adds a key or
closes a gap, so that holds for any keys. The layout of the keys (`KeyHasher`, `KeyClass`) decides only how many needless conflicts occur.

- **Locks.** A large transaction always sends all its keys. They are certified exactly, and kept exactly up to `certifier.window_keys`.
  Their ranges are maintained from the first key on, because converting 3 million keys at the limit would pause the certifier.
- **History.** Each committed key also enters the ranges of its table and period. An old snapshot is checked against the window, and against
  the periods that have left it. The locks of committed large transactions now live as long as these periods: evicting them with the window
  would have lost their conflicts.
- **Old logs** must give their old verdicts. So ranges start at the first `RecordUpgrade`, and no older snapshot passes, because its
  concurrent commits have keys of the old layout.

`KeyRangeCertificationTest` compares random histories with the exact keys, also across snapshots of the state.
`test_bulk_change_locks_key_ranges.py` has writers and references at both ends of the range, inside and outside. With the injected fault
`SKIP_KEY_RANGES` it loses the updates inside.

## Wrong guesses

- **32 bits for the group and 32 for the row.** A million keys beside 100,000 others of one tenant would collide about 23 times. Adding the packed
  low bits of the integers to a hash of the rest has no collision within a block, and the usual probability between blocks.
- **One set of ranges for each table.** The hashes of a unique e-mail address would fill it, and the smallest gaps are those of the ordered keys.
  With one class for all hashed keys, an update of 5 million customers with UUIDs would block their new orders, which the table lock had let pass.

## Cost

A load of over a million rows into an unchanged table used to skip its keys. It now sends them while the replicas apply.

## Measured

At 5 GB beside 1,000 updates per second of other seats, in one run, an `UPDATE` of 2.6 million seats took 39 s and a `DELETE` 24 s. The longest other update
took 46 and 40 ms, against 49 ms without a job. The deletion has 5.2 million keys, so its lock was ranges.

With a window of 8,000 keys, `bench on-sale` ran at 1,500 per second on three replicas beside four jobs of 100,000 to 200,000 seats. One stayed open for 12 s,
and one ran at `READ COMMITTED`. All four committed, and the benchmark had no error and no anomaly.
