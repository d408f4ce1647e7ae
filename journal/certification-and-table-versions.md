# Certification and table versions

## The problem

Sixteen replicas execute transactions independently. Something must decide which of two concurrent
writers wins, put the winners in one order, and tell a reader how fresh its replica has to be.

## What we take from the literature

| source | what was read | what we take |
|---|---|---|
| Armendáriz-Iñigo et al., [Relaxing Correctness Criteria in Database Replication with SI Replicas](https://scitepress.org/Papers/2008/18777/pdf/index.html) (2008) | abstract and introduction | Generalized snapshot isolation (GSI) lets a transaction use an older snapshot. Committing every update everywhere, in one order, is sufficient for it. The paper relaxes that order. We don't, because replicas must pass through identical states to be compared and copied. |
| [A summary](https://knowen.org/nodes/386?graph=open) of Database Replication Using Generalized Snapshot Isolation | the summary only | GSI permits stale snapshots, so certification alone does not give freshness. That needs a second mechanism. |
| Bornea et al., [One-Copy Serializability with Snapshot Isolation under the Hood](https://studylib.net/doc/18598850/one-copy-serializability-with-snapshot-isolation-under-th...) | an excerpt | Serializability needs readsets, which are much larger than writesets and hard to extract in middleware. We certify writes and explicit locks only. |
| Brooker, [DSQL Vignette: Transactions and Durability](https://github.com/mbrooker/mbrooker-blog/blob/HEAD/_posts/2024-12-05-inside-dsql-writes.md) | all | Coordinate once per transaction, at commit. Check only writes between the snapshot and the commit. Treat `FOR UPDATE` as a write. Storage applies a log without coordination, and a read waits until it has applied enough. DSQL learns "enough" from clocks, and we may not. |
| [FoundationDB's architecture](https://apple.github.io/foundationdb/kv-architecture.html) and [commit path](https://github.com/apple/foundationdb/wiki/Transaction-Commit-Path) | excerpts | Without clocks, a transaction asks for a read version. Commits are batched before they are checked and logged. |

Per-table versions are attributed to Krikellas, Elnikety et al., "Strongly Consistent Replication
for a Bargain" (ICDE 2010). That paper was not available, so the idea is used here from memory: a
transaction waits only for the highest version among the tables that it touches.

Two things follow for the on-sale. Every update writes `seats`, so table versions spare its readers
nothing, and apply lag is read latency. And with several dispatchers none knows the latest versions
by itself, so each transaction needs a barrier, which must therefore be cheap.

## Decisions

**Log the requests, and certify when they are applied.** DSQL logs only the winners. That needs a
leader whose conflict state runs ahead of the log and is rebuilt after each failover. Logging every
request costs log space for aborts, but versions are gapless by construction and a repeated id gets
its verdict from any later leader.

**The window is 16 generations of hash tables, and the oldest is dropped whole.** A queue of keys
with one removal per key was the alternative. Generations need no work per evicted key, a fresh
snapshot probes only the newest, and a full one is immutable, so a snapshot of the state copies one
generation on the event loop. The default holds 3.1 million keys or 786,000 ids in 80 MB, which is
65 s at 12,000 updates per second. Three cases needed a rule of their own:

- *Only aborts.* Ids expire by their origin version. If aborts alone fill the window, the committed
  version itself is evicted, and every new id would be expired. A floor per issuer would avoid that,
  but `transaction_status` takes ids from users, so a forged one could poison an issuer. Instead the
  state machine commits one empty writeset, once per 786,000 aborts without a commit.
- *Millions of keys.* Beyond a quarter of the window, a writeset is recorded as an exclusive use of
  its table. A much lower threshold was the first idea. It would have made two parallel loaders of
  one table abort each other.
- *An old snapshot* aborts only if its tables were accessed since, which needs no keys.

**The barrier takes one round trip.** The client asks the leader and enough followers at once, and
accepts the leader's answer if a majority reports no higher term. Raft's read index does the same
check from the leader, in two round trips. The client asks the nodes that answered first last time,
and all nodes after 5 to 10 ms. A follower can apply an entry before the leader's state machine
does, and a replica can show it, so the leader waits for its commit index.

**Streams prefer the leader,** because followers learn of a commit only with the next append or
heartbeat. A subscriber stays connected to every certifier, and leaves a source that is silent for
60 ms while another reports more. Switching whenever no data came was the first design. A source
that reads from a slow disk would then be left before its first reply, and so would the next one.

**A large writeset is uploaded in 256 KiB fragments,** four at a time, and is streamed in parts of
the same size, so no Raft entry and no subscriber's buffer depends on its size.

## Measurements

All on a machine with a load average of 40 to 55 on 32 cores, so they are upper bounds.

| what | result |
|---|---|
| One 250 MB writeset, 3 certifiers | No election. The slowest concurrent read took 1,166 ms until the commit. |
| The same after moving the stream's encoding off the request loop, 1 certifier | 854 ms. One run each, with different cluster sizes, so the gain is not established. |
| Applying that writeset on PostgreSQL | Over 5 s on every replica, so reads of a table that was written meanwhile got 57P03. Apply is serial. |

`certifier.entries_in_flight` defaults to 1, as in the library comparison. A value of 2 gained
nothing on [separate machines](separate-machines.md).

## What the tests can catch

`CertifierSimulationTest` runs the production client, service, state machine and store against a
fake consensus, with power loss, wiped disks, pauses, partitions and leaders that are deposed
without being told. 60 seeds passed (`-Dlazyrep.seeds=60`).

| defect put in | caught by |
|---|---|
| `SKIP_CONFLICT_KEYS` | 3 of 3 seeds, "first committer wins" |
| The barrier ignores the followers' terms | 1 of 3 seeds, "fresh barrier", and `deposedLeaderCannotAnswerBarrierAlone` |
