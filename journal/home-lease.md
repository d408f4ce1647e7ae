# The home lease

It has replaced the [older home](home-replica.md), with its claims and fences.

## Problem

The home replica was a hint. Certification still decided every conflict, and any replica could commit a row that a
transaction at home had locked. `READ COMMITTED` then needed a version for each key, a barrier for each lock release, and a
detector for waiters that had missed a commit. Each fix added a case: the known issues about locks grew with every round of
testing, and several of them sold a seat twice. TPC-B fell from 2,260 to 780 transactions per second through these fixes.

## Design

A logged lease gives one replica the exclusive right to write some tables. Its native locks then decide `READ COMMITTED`, and
snapshot isolation is still certified by keys, at home too.

| invariant | enforced by |
|---|---|
| Only the home of the current epoch commits an access of a leased table, or DDL. | `LeaseTable` |
| So each commit of a leased table is visible at home, or pending there. | `TableGrants` waits for the grant's version |
| No request overtakes a pending commit that it may read, or that a routine which it unblocks may read. | `RequestGate` |
| A pending commit holds its locks, or its tables are closed. Otherwise its epoch submits nothing more. | `HomeEpoch` |
| A commit is acknowledged once it is visible at home, or once its epoch has ended. | `LeasedTransaction`, `HomeSubmission` |
| A reply leaves the dispatcher only after a barrier has confirmed its epoch. | `LeaseTracker`, `HeldLocks` |

An exhaustive model of two replicas, two tables and up to three transactions preceded the code. It has 15 rules, and finds a
double sale, a lost update or a stale read without each.

[Later changes](locking-speed.md) narrowed the gate to rows, and the verification of locks to conflicting writesets.

## Options

Each rejected option was judged on paper, except where a figure is given.

| question | chosen | rejected |
|---|---|---|
| Who names the home | The candidate's agent, with a compare-and-set. It holds the epoch only in memory, so a restart needs a new one by construction. | The dispatcher. The agent then needs proof that an epoch in the log is not one from before its restart. |
| Who requests grants | The agent, which counts the users of each table | Each dispatcher loop, with renewals and a timer in the leader |
| Log entries | `NameHome`, and one declarative `SetLease` with all tables. With one in flight, its result is the state of the log, and a repetition is harmless. | `Drain`, `Grant` and `Release`, each with its own rule for repetitions after an election |
| Their versions | None. The result carries the committed version, which the home applies before it uses the grant. | A version each, which every replica would apply, and which would appear in restores |
| Drains | Messages from the home to the dispatchers. A drain only prevents aborts. | A log entry and a field in each barrier |
| Submission | The dispatcher sends `Submit` after the finish, and the agent submits. The epoch, speculation and advisory locks of the last statement are checked in between. | The agent submits at the finish. That saves one hop, and a prototype measured no gain from it alone: TPC-B 464 against 515 per second, `pgbench -N` 954 against 906. |
| What escapes certification | The tables that the writeset names as locked, if the lease covers them now. A table that is missing from a footprint is still certified. | Every key of a `READ COMMITTED` writeset |

## What the model omitted

- **The submitter's own backend.** The model loses a backend only while its commit is pending. With a hop between the finish and
  the submission, it can be lost earlier, and a second writer can then be logged first. So each round also verifies its members.
- **Tables inside a lease of all tables.** A table must keep its grant when the wider one is released. Each table in use therefore
  has its own entry, and inherits the version.
- **Large transactions.** A grant would abort an upload at its end, so the certifier withholds that table meanwhile.

## Tests

`LeaseSimulationTest` runs the real dispatchers, agents and certifiers against an engine with row locks, under random faults. It
passed 66 seeds.

I expected it to find each removed rule too. In 12 seeds for each, it found only four of the 15: certification at home, the
recorded keys and the lock marker in every seed, and closed tables in three. A fifth, the release of a used lease, only stalled
it. The others need an applier that is behind at one particular instant. `LeaseRulesTest` therefore has one schedule for each
rule, and runs it with and without that rule.

Two rules were hard to break, because the code had them twice. Each request waited again for the grants of its earlier requests,
which hid an early release; that wait is gone. The agent also refuses a request with another epoch than its attempt, which
stays, so the injected fault disables both checks.

`HomeFaultTest` runs the history check on PostgreSQL while the home is paused, killed, stopped, restarted and cut off, while
backends are terminated, and while leaders and dispatchers die with it. Its first run, with 35 epochs, found no anomaly.

Its proof of failure took two attempts. Without the wait for the applied grant (`USE_UNAPPLIED_GRANT`), three takeovers by a
successor with held apply showed nothing. The test now accepts old epochs instead. That needs the dispatchers killed, because a
dispatcher resolves its pending commits as aborted when it gives the home up, which also protects against this fault.

## Takeovers without a failure

`MemoryBudgetTest` sends 12 statements of 20 MB. With the lease it reached epoch 175 and never succeeded. An event loop spent over
1 s on them, took its own pause for the home's silence, named a successor, and planned the statements again. Under claims that had
cost only a hint; now it aborts every lock holder. A loop therefore counts silence only up to the ticks of 100 ms that it has run.

That was not enough: the next full run reached epoch 229. The statements needed no lease, and had started at home only as a
precaution, which they kept through each retry. A first batch now drops that precaution when its home fails. My check of the first
fix had run this test alone, in a cluster that had no home yet.

`PausedDispatcherTest` passed without the fix twice. After a plain pause all replicas look silent, so there is no successor. The
fault needs another replica's socket to be read before the home's.

## The embedded engine

It has no row locks to wait for, so all its writesets stay certified, and I expected the lease to matter only for progress.
But fences had also made a second `LOCK TABLE` wait. Without them two holders ran at once, which is wrong if they sell in
another session and roll back. The options were reasoned, and only the chosen one was built.

| question | chosen | rejected |
|---|---|---|
| What is locked | The tables that a statement names or changes, in `LocalTableLocks` | The transaction's leased tables. That needs no hook in a statement, and knows neither modes nor `NOWAIT`. |
| How a statement waits | It is undone, and repeated after the wait. | On its worker thread. Eight waiters would block the holder's DDL. |
| When a writer waits | At its finish, for all its tables at once | At each statement, which adds deadlocks for transactions that certification orders anyway |
| Lock modes | Shared and exclusive, on a table's name and its `ReadLocks` name, as in certification | PostgreSQL's eight. Two holders of `SHARE` would then conflict at their commits. |

## An accepted data loss

Review found two faults: the new history reuses the numbers of lost epochs. A home repeated its pending commands to the new
leader, where an equal epoch exempts a writeset from certification although it was computed from lost rows. And it ignored every
epoch up to its last one. The client now discards those commands (`HistoryChangeTest`), and `HomeRole` forgets its epoch.

## What the certifier keeps of the old path

The fence check stays, because a replay of a log of formats 1 to 4 must give the same verdicts. `ClaimHome` and
`CertifyUnlessHomed` were never logged, and remain only as reserved tags.

## Wrong guess

I first exempted an access by setting its `stableSinceVersion` to the maximum. Released logs already contain that value, with a
weaker meaning for exclusive accesses, so their verdicts would have changed on replay. The certifier now omits locked tables from
the check instead.
