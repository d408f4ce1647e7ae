# Speed of the embedded engine

Unless it says otherwise, every figure here comes from a 32-core machine with a load average of 90 to 120 on the 20 cores that
the runs could use. CPU times are inflated by shared caches, and rates by waits for a core.

## Where a replica's CPU goes

In a profile of one of two replicas at scale 200 and about 3,500 transactions per second, statements
took 47% of the agent's CPU, apply 9%, and message decoding 11%. Within the engine, the largest item
was cache misses in tree searches, at about a third.

One thread at scale 200, skewed events, batches of 12 writesets, 2 MB of other memory touched between
batches. Ranges are over six samples in three processes.

| | µs | bytes allocated |
|---|---|---|
| point read | 5.8–7.3 | 2,200 |
| read of 100 seats | 26–33 | 9,600 |
| hold of 1 to 4 seats, with its writeset | 16–21 | 11,200 |
| two inserts with three foreign keys, with the writeset | 40–51 | 15,900 |
| apply of a writeset | 6.5–9.5 | 1,770 |

At 12,000 updates per second, 16 replicas would spend 1.2 to 1.8 cores on apply, and all statements of
60,000 transactions per second under 2 cores. So the engine's own work is not the limit on 32 cores.

With two replicas at scale 50, 10,000 transactions per second and a load average of 50, a replica
collected its young generation about every 1.2 s, and paused for 5 to 22 ms although the heap grew by
under 1 MB each time. Whether that is the wait of four collector threads for cores was not isolated.

## Changes, each alone

- **Tree nodes with an owner.** A batch copies a node once and then modifies its copy. Apply
  allocates 1,770 bytes per writeset instead of 3,050. I expected less CPU too, and measured none:
  5.4 to 10.4 µs before. It stays, because every replica allocates this and so collects less often.
- **A sync after each 1 MB of a checkpoint.** Local nodes share a disk with the Raft log. In a model
  with one appender that syncs and one writer of 100 MB, the longest append was 36, 43 and 33 ms with
  one sync at the end, and 12, 16 and 8 ms with one for each block. Also pacing the blocks to 25 MB/s
  gave 11, 22 and 17 ms, so that was not built.
- **Plans survive a slow execution.** A plan was dropped whenever it ran for over 2 ms on a worker,
  which a collection or a preemption causes. Planning again was 6% of a profile of the benchmark above.
  Now only plans with a subquery or a view are dropped, because only they retain rows.

## Best available seats

One or two replicas, 32 or 64 clients, one run each.

| step | holds per second | attempts |
|---|---|---|
| no local locks, so the dispatcher's limit falls to one transaction | 35 | 1.28 |
| `SKIP LOCKED` sees the locks of its replica | 26 to 40 | 1.26 to 1.82 |
| and the query reads in index order | 237 | 1.05 |
| the same at a load average of 45 | 1,800 | 1.02 |

I first blamed H2's rule that a locking query ignores index order, and then the missing locks. Both
were real, and neither fix gained anything. A profile showed a sort: H2 uses an index for `ORDER BY`
only from its first column, also when `WHERE` fixes that column. Each query sorted a whole event,
which probably outlasted the 40 ms that the applier waits for locking queries. I did not run index
order without local locks.

## Rebuild

One run: 4 million rows with a secondary index, an image of 1,908 MB, from a peer on the same disk,
without traffic.

| step | time |
|---|---|
| the peer writes the image, and the replica copies it | 42 s |
| the replica loads it and sorts the index | 46 s, with 25 s of CPU and 11 s of collection pauses in the whole process |

That is 22 MB/s, where `dd` with a final sync wrote 1.4 GB/s, so **the goal of half the disk's speed
is missed**. Waits for a core explain a part, but the load alone needs 13 s of CPU per GB on one
thread. The heap held 2.9 GB afterwards, and the process peaked at 4.6 GB resident. Not tried: loading
blocks in parallel while they arrive, and sorting an index by extracted keys.
