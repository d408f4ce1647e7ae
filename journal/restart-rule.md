# The restart rule

## Problem

Raft assumes that a disk never forgets. A certifier may return with an old or empty one and cannot
tell. The design's rule: a restarted node is unconfirmed until it has replies from f+1 confirmed
nodes, among them the highest term's leader if there is one, or from all nodes. It takes the highest
term and last log id that it heard as its floor. With five nodes, a candidate drops votes that name
an incarnation it did not know. That rule had not been checked against message races.

## Holes, and the rule as built

I found these by reasoning, and then put each back into the simulation as a `RuleDefect` to see
whether it is real. B is the node that lost its disk.

1. **"The leader, if there is one" cannot be decided.** The nodes that reply may not know the leader
   that still counts B's forgotten acknowledgement. The f+1 replies must *include* a node that leads
   in their highest term. Otherwise B waits for one, or for all nodes.
2. **The leader must report entries that it has not fsynced.** It replicates before its own fsync,
   so B may have acknowledged more than the leader's disk holds.
3. **One round of replies from all nodes loses a commit, even with three nodes.** B acknowledges X
   and loses its disk. C replies without X, then receives X. Leader A commits X with B and C, loses
   power before its own fsync, and replies without X. Now A and B elect a leader without X. The floor
   is therefore the maximum of two consecutive rounds: in the first, A either still reports X or has
   stopped leading, and then the second finds X on C. The other fix, to commit only after the
   leader's own fsync, would put one disk's tail latency into every commit.
4. **A floor can become unreachable.** It may name an uncommitted entry that then vanishes, and
   nobody can be elected again. A node below its floor keeps probing while it has no leader, and
   lowers the floor to any that a later probe proves.
5. **Naming incarnations in votes needs memory that a restart erases**, and random ids have no
   order. Instead each voter has a nonce, renewed at each start and for each new prober. A candidate
   learns it in the pre-vote and must repeat it. So whoever has answered B grants no vote in an
   election that began earlier, which is the only kind that B's forgotten vote can be part of. The
   price is that leadership transfer, which has no pre-vote, is not available.
6. **"The disk reaches the record" cannot compare log ids.** An old disk may end in a greater id
   that a later leader overwrote. The disk must contain the recorded entry. The record must also be
   on a tmpfs, which is checked: on a real disk, a stale record could survive a power loss.
7. **Replies from all nodes would accept a majority of empty disks**, and reuse versions. A node
   remembers that it has lost data until it reaches its floor. More than f such nodes give no floor.
   Formatting them is the operator's explicit way to accept the loss.

An unconfirmed node exchanges no Raft request, so there is no acknowledgement to filter.

## Simulation

`RestartSimulation` runs the production `RestartRule`, `VoterState` and `AcknowledgedState` inside a
small model of Raft; JRaft has its own threads and cannot be run from a seed. It checks election
safety, leader completeness, agreement of commits, the one-round-trip barrier, and progress after
the faults end.

My first schedule crashed nodes at random times and found neither hole 2 nor hole 3 in 10,000 seeds.
It also flooded itself with probes and reported false stalls. Crashing a node *right after it has
changed its state or committed* made the difference. Seeds with a violation:

| Rule | Seeds | 3 nodes | 5 nodes |
|---|---|---|---|
| none: trust the disk | 10,000 | 7,515 | 4,967 |
| without the leader's reply (1) | 10,000 | 3 | 91 |
| leader reports fsynced entries only (2) | 10,000 | 11 | 1 |
| one round (3) | 10,000 | 3 | 0 |
| fixed floor (4), no progress | 10,000 | 197 | 61 |
| no nonce (5) | 200,000 | 0 | 1 |
| **as built** | 200,000 | **0** | **0** |

The last row covers 8.9 million bad disks and 8.5 million elections. The row above it shows how rare
a real race can be in this model, so zero is evidence and not a proof. Holes 6 and 7 have no defect
in the simulation; `DiskFaultTest` covers 7.

## What it costs

- A new cluster, and one whose machines all rebooted, needs every certifier before it elects.
- With three nodes, a rebooted certifier needs both others. If one of them is down as well, commits
  stop until it returns. A process restart does not have this cost.
- More than f old disks whose shared memory is gone too cannot be detected here.

## An old disk with its old record

The record was trusted for as long as the machine ran. A node that moves to another machine,
acknowledges X there, and returns to its first machine and disk has a record and a disk that agree.
It then elects a leader without X. A restored copy of both files does the same.

| Option | Result |
|---|---|
| No record | Safe, but every process restart then needs both other nodes. It is the lifetime 0. |
| A lease: a node without a record waits out the lifetime before it acknowledges | Not built. It closes the window, but adds the lifetime to each reboot. |
| The record expires | Built first. A return within the lifetime lost commits, and a longer stop cost availability. |
| Peers store a generation of each node, and the record must match its inode's change time | Chosen. |

`GenerationRule` needs no clock. A node without a matching record takes a generation above any that a quorum
reports for it, and has a quorum store it: f+1 confirmed peers, or all. A node with a matching record needs f peers
that know no later generation of it. Three details came from looking for races:

1. **A peer's record can be outdated too.** The f+1 disks must all agree with each other's generations. Of those that
   are old, take the node that moved first: one of the other disks stored that move.
2. **A peer can acknowledge a generation, lose it, and recover from nodes that do not have it yet.** So the same
   incarnations must acknowledge it in two rounds.
3. **A node adopts all reported generations** when it is confirmed, because its disk may have lost them.

In the simulation, each node moves between two machines, with its disk or to the one that it left there. Seeds with a
violation of safety:

| Rule | Seeds | 3 nodes | 5 nodes |
|---|---|---|---|
| a matching record confirms at once | 5,000 | 253 | 19 |
| no adoption (3) | 5,000 | 2 | 0 |
| every peer's record counts (1) | 5,000 | 0 | 0 |
| **as built** | 50,000 | **0** | **0** |
| as built, with overlapping rebuilds | 10,000 | 0 | 0 |

As built, no seed lacked progress either, and the 100,000 runs met 288,000 outdated records. The simulation did not find
race 1, and was not tried on race 2; `GenerationRuleTest` constructs both.

A copy of the record gets a new change time, which catches a restore at once. Nothing here can detect a reverted memory
snapshot. `SharedMemoryRecordTest` runs the restore and the move.
