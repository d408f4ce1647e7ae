# Voting during a rebuild

## Problem

A certifier that had lost its disk did not vote until it held the backup and the later writesets,
which takes 82 minutes at 300 GB. A leader failure in that time stopped commits. Only a node that had
caught up with a leader could end that state, so a restart of all nodes with two rebuilding ones
never elected again.

## Decision

The vote protects the Raft log, and the floor already does that. Withholding it saved no writeset:
one that is on a single disk is there whether or not the cluster commits. So the marker file and its
checks are deleted. Three things were needed besides.

1. **Two nodes below their floors** still counted as a lost majority after a power loss, although
   the third held everything. Each now reports its floor, and counts only if no log in the round
   reaches it. An empty disk without a floor always counts.
2. **A node with a gap in its writeset log takes no snapshot.** I first thought that voting could
   lose nothing. But such a node can lead, truncate its log, and send its snapshot to a follower
   that was down. That follower discards its unapplied entries, which may be the last copy of the
   gap. A node that had merely lagged could already do this. The price is a Raft log that grows for
   as long as the gap is fetched.
3. **The backup is fetched without a leader,** as writesets already were. My first version would have
   fetched the backup that an old snapshot names at each start, after the node had replaced it.

A rebuilding leader answers a subscriber that needs the gap with `Missing`, and the subscriber asks
another node. If none has it, the leader takes a new backup.

## Evidence

| Test | Without the change |
|---|---|
| `CertifierClusterTest`: two nodes cannot finish their rebuild, the third stops, then all restart | No commit within 40 s. |
| `CertifierScenarioTest`: the last copy is in a stopped follower's Raft log | Without 2, the writesets are lost. |
| `RestartRuleTest`: any number of disks are emptied, at most f without a floor at once, and then all nodes lose power | Without 1, no progress. |

Of the model's first 700 seeds, 33 with three nodes and 85 with five end with a majority below its
floors, and recover. In 121 and 59, more than f nodes have lost entries that no log is known to hold;
only safety is checked in those. None of 100,000 seeds for each size loses a commit. `CertifierSimulationTest` also empties all
followers, lets one lead before it has fetched, restarts all, and requires every writeset.

On real processes under load, I emptied two certifiers, and killed all three and deleted their
records while both had applied no entry. The cluster was up after 18 s, and `verify` passed.
