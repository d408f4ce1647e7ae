# Sixteen replicas on one machine

## Roofline

60,000 transactions per second on 32 cores leave 533 µs each, the driver included. At 54,848 per
second the processes used 24.4 cores, or 445 µs:

| role | µs per transaction | floor | what the floor is |
|---|---|---|---|
| Executing backends | 115 | 70 | 0.7 round trips that no group or cache shares, at the 100 µs of a cold backend |
| Dispatchers | 82 | 35 | 1.34 round trips to the client, each a `recv` and a `send` that runs the whole loopback stack; `send` alone is 31% of the profile |
| Apply, 16 times | 77 | 42 | 13 µs per writeset in batches of 2,000 |
| Agents | 64 | 25 | Two system calls per engine round trip, and decoding the stream 16 times |
| Driver | 51 | 37 | Its cost against one plain server |
| Certifiers | 36 | 10 | One fsync and two messages per entry and node |
| JIT compilers, other server processes | 22 | 0 | |

The floors are estimates, and sum to about 220 µs: 145,000 per second if all cores could be full and
all batches large. They cannot be at a p99 of 25 ms. A `pay` makes about 40 hops between threads, and
its median is 15 ms when a cached read's is 1.5 ms. Each hop waits for an event loop's iteration or in
a run queue, and both grow as the cores fill. So the limit is reached with a quarter of them idle.
The profiles of the dispatcher, the agent and the certifier are flat: after system calls (30 to 46%)
the largest item was the codec (13 to 15%).

## Placement on the cores

Closed loop, 512 connections, scale 200. One cluster was moved between placements every 7 s, so a row
compares like with like. Runs in which the host took over 60 CPU-seconds are marked *.

| run | none | by role | by role, and 3 cores for each of the first 5 replicas | the same with a core for each agent | replicas in 5 groups of 4 cores |
|---|---|---|---|---|---|
| Neither scopes nor cache * | 28,449 | 34,356 | 33,671 | 39,592 | 29,192 |
| Both * | 32,595 | 35,882 | 40,357 | 39,352 | 40,425 |
| And idle replicas apply every 150 ms, from a deferred stream | 41,156 | 40,071 | **48,092** | 43,626 | 45,355 |
| The same with busy polling * | 35,055 | 34,959 | 43,218 | 40,869 | 42,571 |
| No polling; `apply_interval_ms` 10, `packing_us` 10,000 | 40,580 | 42,631 | 39,223 | 43,843 | 40,856 |
| The third row on the embedded engine | 65,263 | 75,117 | 80,205 | 77,718 | 82,158 |

The dispatchers' four loops then used 3.6 cores, so they were the limit. With 3 cores and loops for
each dispatcher (the chosen placement), and an open loop at 82% of each run's closed-loop rate:

| run | closed loop | offered | update p99 of four seconds, ms | the same with only the replicas placed | with no placement |
|---|---|---|---|---|---|
| `packing_us` 1,500 (chosen) | 54,848 | 44,975 | 30, 26, 26, 25 | void: it had a backlog | overloaded |
| 4,000, `entries_in_flight` 2 | 50,662 | 41,542 | 30, 35, 28, 28 | 36, 43, 38, 46 | |
| 4,000, huge pages touched at the start | 48,168 | 39,497 | 32, 27, 28, 28 | 39, 45, 41, 42 | |
| 4,000, 2 loops * | 50,196 | 41,160 | overloaded by the host | | |
| 4,000, 4 loops * | 31,545 | 25,866 | 29, 30, 27, 33 | 36, 39, 40, 37 | 26, 32, 33, 37 |

Seven more runs are void: the host took 280 to 2,100 CPU-seconds from each, and they ran 6,800 to
44,100 per second. Placement has a cost there and on any shared machine, because a node cannot leave a
core that something else occupies. That is why it has a switch, and applies only to large clusters.

## Other changes

- **A deferred stream.** An idle replica was woken for every log entry. It now gets one message per
  20 ms. It was measured only together with the longer interval; an idle replica fell from 0.4 to 0.3
  cores. The cost is a lag of up to 170 ms, which the first transaction on that replica waits out.
- **The codec** remembers the bytes of statements and session states, and composes each record's
  accessors into one method handle. The second change alone cut a request and its reply from 1.8 to
  3.1 µs to 1.3 in a hot loop, and adds 50 to 100 ms to a JVM's start.

## Admission followed the wrong replicas

Admission took the lag of the fifth best of 16 replicas. While the 11 idle ones kept up, that was one of
theirs, near 0, so nothing was ever limited. On a slower host they filled their four cores and fell
behind, and admission then delayed updates on account of the worst busy replica: 32,579 per second in a
closed loop, with a median of 39 ms for updates and 8 for reads. It now looks only at replicas that get
transactions. If all of them are slow, as when one hot row is the only traffic, it throttles although
idle ones are healthy. That ends once any transaction runs on one of those.

| on that host, closed loop, one run each | per second | updates delayed |
|---|---|---|
| Replicas in use, target of 8 ms plus three round trips | 38,258; 40,572 | 55%, with the next two rows |
| The same, and idle replicas may also use the fifth replica's cores | 33,691; 34,108 | |
| The same, and they may use all replicas' cores | 27,515; 28,618 | |
| Replicas in use, target of 20 ms (chosen) | 40,678; 39,654 | under 0.1% |

The target is now the larger of 20 ms and five round trips, about 25 ms where the runs on separate
machines had 23. Those runs, and the goodput in the docs (commit `f1f3afe`), precede this change. So does
the only `burst` here, at 36,000 per second on the slower host: read p99 was 35 to 139 ms in the overload,
and updates had not recovered 10 s later.

## Wrong guesses

- The peer would be near the 15,200 per second that the project's research gave it. With the same driver
  and machine, `remote_apply` reached 58,300 to 59,600, ahead of lazyrep. I did not find out why the two
  figures differ. On one machine its round trips are nearly free, and a read is one hop, not six.
- Busy polling for 200 µs in dispatchers and agents (commit "Poll before an event loop sleeps") would save the wake-ups. It used
  one more core and showed no gain in its one run: the loops that matter seldom sleep.
- Packing harder would save apply CPU. It saves about one core, but `pay` queues on the packed replica
  four times. Less packing was faster once each busy replica had its own cores.
- A second log entry in flight, and huge pages, changed nothing again.

## Not built

- **Executing during the barrier.** It would save an autocommit statement about 1 ms, but `pay` and
  `refund` decide the goodput, and they need all tables at the barrier's version.
- **The writeset with each statement** saves them 2 of 40 hops, and builds each writeset three times.
- **Parallel apply.** One connection is the limit on separate machines, at 21,500 updates per second,
  but not here. Stock PostgreSQL cannot make several transactions visible at once, so readers would
  have to be held back between their commits.
- **Routing by key,** for data larger than memory. The scope's hash would be its key.
