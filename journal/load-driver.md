# The benchmark's load driver

**Problem.** The driver shares 32 cores with the system that it measures, at up to 150,000
transactions per second. It must use pgjdbc, so each connection needs a thread, and the floor is one
write, one read and one sleep per round trip.

All figures are against one PostgreSQL 15 server at scale 200, on a 32-core machine that other work
kept busy (load average 20 to 50).

## Closed loop

With 128 connections the driver used 37 µs of CPU per transaction at about 140,000 per second, 57%
of it in the kernel. The largest Java item in the profile was pgjdbc's row parsing, at 2.7%.

pgjdbc's socket timeouts are off, because a timed read on a JDK socket adds a failed read and a
poll. A watchdog thread aborts silent connections instead. `strace` shows one write per read and no
poll. The version with timeouts was not measured.

## Open loop: who starts a transaction

1. **Each idle worker claims the next arrival and sleeps until it is due** (commit b83b4df). There
   is no generator thread. I guessed that this was the minimum, but it costs a second sleep per
   transaction and cycles through all connections.
2. **A worker that ends a transaction takes a due arrival; a pacer wakes an idle worker only after
   a slack of up to 0.5 ms** (chosen). Most arrivals then need no wake-up.

Alternating runs at 50,000 per second with 192 connections:

| | design 1 | design 2 |
|---|---|---|
| driver CPU per transaction, µs | 101, 97, 101 | 82, 74, 80 |
| voluntary context switches per transaction | 1.68, 1.69, 1.79 | 0.91, 0.94, 0.91 |
| read p99, ms | 5.4, 3.9, 2.7 | 3.9, 3.3, 3.3 |
| update p99, ms | 19, 62, 12 | 81, 85, 19 |
| with `synchronous_commit=off`: driver CPU, µs | 94, 107, 90 | 96, 78, 78 |
| with `synchronous_commit=off`: read p99, ms | 3.6, 2.9, 2.9 | 1.5, 2.4, 1.6 |
| with `synchronous_commit=off`: update p99, ms | 6.4, 5.7, 5.6 | 2.5, 4.0, 2.6 |

Design 2 had the worse update p99 in all three of the first pairs, so I repeated them without the
shared disk. It then had the better one in all three, which points to flush stalls as the cause.
The slack counts as latency, yet the median did not rise.

CPU per transaction falls as the rate rises: design 1 used 200 µs at 20,000 per second and 68 µs at
80,000, mostly in the kernel. Estimate the driver's share at the rate in question.

## Keeping the checks effective

- The mix takes holds as fast as it makes them, so the pool of holds would be nearly empty and a
  probe would seldom find a seat that must still be held. The pools keep a reserve of 32 and give
  out a random entry. In the first run about 2,450 of some 9,000 `seat_status` reads were conclusive
  probes, close to the specified quarter.
- A progress line first showed the latency of the transactions that were *due* in that second. With
  a backlog of over a second it printed a p99 of 0. It now covers those that *ended* in that second.
  The report still groups by intended start.
- In `burst`, an unbounded backlog in the driver would make the recovery time a property of the
  driver. An update that cannot start within 1 s fails instead, so recovery reads as at least about
  1 s. One plain server showed 2 s.
