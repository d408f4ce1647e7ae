# The engine's cost of interactive transactions

## Problem

`scripts/shop/checkout.sql` has 19 statements in the style of an ORM. `pgbench -r` showed two gaps. An
insertion that drew an id took four times as long as a read, and `COMMIT` took three times as long,
because a savepoint resumed the capture triggers, and `FOR UPDATE` then needed a WAL flush.

## Savepoints

Returned rows now carry the number of the last savepoint, and a rollback removes them.

| which savepoint has a rollback reached? | verdict |
|---|---|
| Track the names | Truncation, Unicode escapes and shadowing would let the text decide what commits. |
| **A local setting, stored before `SAVEPOINT` and read after `ROLLBACK TO`** | Chosen. The server answers. |

`ROLLBACK TO` also undoes the resumption of the triggers, so that is repeated. A locking read still
returns its rows after the resumption, unless an opaque statement has run.

## Drawn ids

The backend asked the agent with a notice, and polled for a reply file. Identity triggers also had to
find out whether a value was explicit. Now the query tree shows that an `INSERT` has exactly one draw,
and the agent stores a plan in a local setting before it, with a value from its cache. Only a busy
sequence has a cache, so one client still gets no gaps, and still pays a certifier round trip. The
backend reports the plan that it uses, because a client can assign that setting.

Rewriting the statement with an explicit id was not built. It changes the privileges that it needs, and
the identity triggers would still fire.

## Results

`scripts/measure-workloads pgbench sysbench shop` ran with 32 clients on an otherwise idle 32-core
machine: 3 replicas, 3 certifiers, one dispatcher in use. Release and new build (065034d) alternated three
times. The new build has other changes too, so no row isolates one change. Each figure is 3 s after a
warm-up of 3 s, so the JVMs were not fully warm; the plain server had 1 s and 1 s. The third round had
a busy host. One run of the release printed only errors: its bulk load had skipped ids.

| transactions per second | 0a32697 | new | plain server | new / plain, medians |
|---|---|---|---|---|
| `pgbench -N`, literals | 3,623, 3,310 | 3,287, 3,230, 2,784 | 17,631, 18,985, 13,936 | 0.18 |
| `pgbench -N`, prepared | 5,258, 5,123 | 5,078, 4,830, 3,966 | 19,856, 20,762, 13,943 | 0.24 |
| sysbench, literals | 1,217, 1,186 | 1,098, 1,096, 987 | 7,636, 8,718, 4,083 | 0.14 |
| sysbench, prepared | 1,462, 1,410 | 1,408, 1,391, 1,233 | 9,561, 10,447, 5,520 | 0.15 |
| shop, literals | 1,499, 1,484 | 2,171, 2,273, 1,882 | 12,372, 13,219, 7,541 | 0.18 |
| shop, prepared | 1,515, 1,582 | 2,427, 2,597, 2,175 | 13,040, 13,903, 9,134 | 0.19 |
| checkout alone | 440, 482, 443 | 919, 993, 826 | | |

| checkout, ms | 0a32697 | new |
|---|---|---|
| a later read | 1.8 to 2.6 | 1.4 to 1.8 |
| an insertion with a drawn id | 7.4 to 10.4 | 1.9 to 3.1 |
| `COMMIT` | 6.8 to 7.2 | 3.2 to 4.0 |

Loading the shop's 100,000 rows took 15.7 and 15.8 s before, 9.1, 14.9 and 9.6 s now, and 0.5 s on the plain
server. **Half of a plain server is not reached, and pgbench and sysbench are 2 to 10% slower** in the
two quiet rounds. The cause of that loss was not found. TATP runs, but was not timed on an idle machine.

## What remains

Even a `SAVEPOINT`, which does no work, takes 1.1 ms at this load, so the path of each statement
dominates. The guess that packing onto one replica or the dispatcher's two loops limit it was not
confirmed. Prepared sysbench gave 1,377, 1,476 and 1,539 with `dispatcher.packing_us = 0`, and 1,114,
1,243 and 1,704 with six loops as well (the first two on a busy host).

Not tried: a profile of warm JVMs; answering `SAVEPOINT` and `RELEASE` at the dispatcher; a preview for
updates of key columns and for deferrable foreign keys, both of which Django has.

## Polling, loops and spreading

A look at the threads of warm JVMs on a quiet machine corrected that: one agent was 91% busy and both
dispatcher loops 75%, with two thirds of the cores idle. Prepared statements, 32 clients, one run each, after 24 s
and 8 s of warm-up:

| variant | sysbench | `pgbench -N` | its `SELECT`, ms |
|---|---|---|---|
| 2 loops, packed on one replica | 1,350 | 4,862 | 0.97 |
| Loops poll for 300 µs before they sleep | 1,765 | 6,291 | 0.64 |
| 5 loops, no packing | 1,941 | 6,399 | 0.61 |
| Both | 2,460 | 8,001 | 0.43 |
| Both, with 8 replicas | 2,103 | 6,673 | 0.48 |
| One plain server | 11,123 | 22,141 | 0.16 |

Polling had [shown no gain](one-machine-tuning.md#wrong-guesses) on a saturated machine, where the loops seldom
sleep, so it now depends on spare cores. A dispatcher takes one loop per 8 cores instead of 16, and interactive
transactions use the first four replicas of a host equally. With `scripts/measure-workloads`, alternately:

| per second | `a7e62a0` | `76a69f0` |
|---|---|---|
| sysbench, literals | 1,081, 1,170, 1,167 | 1,418, 1,461, 1,547 |
| sysbench, prepared | 1,304, 1,435, 1,256 | 2,028, 2,185, 2,207 |
| `pgbench -N`, literals | 4,215, 4,564, 4,519 | 5,567, 6,003, 6,022 |
| `pgbench -N`, prepared | 4,770, 5,534, 5,164 | 7,491, 7,696, 7,866 |
| shop, prepared | 2,632, 2,654, 2,837 | 2,058, 2,318, 2,022 |

The machine used 37% more CPU. The shop locks rows, so that build also sent it to the home replica.
A statement still crosses six sockets where a plain server has two, so a third of that server is about the limit
of this design.
