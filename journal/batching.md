# Batching reads and apply on one machine

## Problem

The baseline used about 1,000 µs of CPU per transaction, against an estimate near 300. Executing
backends alone took 290. The profiles were flat, and led by wake-ups (`_raw_spin_unlock_irqrestore`,
`finish_task_switch`) and by functions that miss the cache. One plain PostgreSQL server needed 183 µs
per transaction on the same kind of VM, and the driver 62, so the estimate was too low for any design.

## Options

Closed loop, 16 PostgreSQL replicas, scale 50, 512 connections, 32 cores. Each row is **one** run of
5 to 7 s, and identical runs differed by up to 20%, so only the trend is evidence.

| configuration | committed per second |
|---|---|
| Baseline | 20,863 to 25,722 |
| Read groups, even routing | 26,832 |
| Read groups, `packing_us` 1,000 | 28,960 |
| Read groups, `packing_us` 4,000 (chosen) | 31,511 |
| The same, apply interval 6 ms | 32,467 |
| The same, and transparent huge pages in the JVMs | 32,001 |
| Apply interval 6 ms, `packing_us` 12,000 | 33,069 |
| `packing_us` 4,000, idle apply interval 25 ms (chosen) | 31,782 |
| `packing_us` 12,000, idle apply interval 25 ms | 33,467 |
| The same with one event loop per dispatcher | 30,756 |
| `packing_us` 12,000, idle apply interval 100 ms | 35,477 |

- **Read groups** replaced a pipeline with one Sync per read (commit `1b4fbf7`, 12 to 24% less
  backend CPU). A group shares one Sync, so the backend sends and the agent wakes once. The two were
  not timed against each other. Against no sharing, one 8-core run gave 10,409 instead of 8,087.
- **Packing** applies only among replicas on one host, where they share processors. It first made a
  held-back replica keep its traffic for longer, so an overtaken replica now loses its preference.
- **The idle apply interval** cut the appliers from 5.2 to 4.1 cores at 25,000 per second. It lets an
  idle replica trail by 25 ms, which misses the 5 ms lag goal; a waiting transaction ends the delay.

## Wrong guesses

- Huge pages would cut the cost of cache misses. They changed nothing.
- The driver was starved by the scheduler's per-session groups. Raising its priority moved the wait
  to the other roles, with no gain.
- The limit was CPU. At 25,000 per second only 17 to 19 of 32 cores were busy, yet a read took 7 to
  9 ms at the median. On a busy machine of the same kind, threads waited about 0.4 ms in the run
  queue per wake-up, and its kernel has a setting that packs tasks on few processors. A read makes
  about ten such hops. This cause is likely but not proven.

The work continues in [scopes and the result cache](scopes-and-result-cache.md) and in
[sixteen replicas on one machine](one-machine-tuning.md), which changed the packing and the idle interval.
