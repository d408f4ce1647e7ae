# A replica that stayed overloaded

## Problem

A measurement of 8, 4 and 2 four-core replicas went wrong in a telling way. Driven past their limit, they
committed 4,700, 3,600 and 4,000 transactions per second each, where 16 replicas had served 6,250 each beside four
to eight times the apply work. A cold start at 80,000 per second, a rate that passes when warm, never
recovered in 90 s: 74,660 committed, with an update p99 of 10 s. Earlier runs had shown the same after
restarts, and I had blamed lanes, the disk signal and admission in turn.

| one replica of four, overloaded | |
|---|---|
| Connections; transactions waiting for one | 200; 794 |
| Cores: clients' backends; apply | 1.40; 0.17 |
| A batch of 440 writesets | 110 ms, of which 19 ms on a core |

## Causes

1. **`postgres.active_connections` limited only the growth of the pool.** One backlog grew it to 200, and every
   idle backend was then lent at once. Statements waited for a core for over 20 ms, so their shapes lost the
   right to share a group, and each read then cost a wake-up of a cold backend.
2. **Niceness had no effect.** PostgreSQL calls `setsid` in each backend. With autogroup scheduling, which
   is on outside a CPU cgroup, each session has an equal share whatever its niceness, so 200 backends had
   200 times the share of the applier. The gain in [backend priority](backend-priority.md) was
   probably the JVMs' warm-up alone.
3. **A queued read group kept being overtaken.** A new one started every 3 ms although none could get a backend.

The pool now lends only below the limit, the agent lowers each backend's autogroup too, and a group fills up
while the pool has a queue. Transactions at the home replica are exempt from the limit, because they often
wait for locks.

| committed per second in an overload, one run each | before | after |
|---|---|---|
| 2 replicas | 5,300 to 7,900 | 13,900 to 15,300 |
| 4 replicas | 14,300 | 33,600 |
| 8 replicas | 37,800 to 41,800 | at least 60,300 |

The three changes were measured only together. The runs before had two lanes and a longer driver timeout, and
those after had one lane. A cold start at 80,000 with two lanes now worked its backlog off in 30 s.
