# Noticing an accepted data loss

## Problem

After `format --accept-data-loss`, versions are reused. A running dispatcher ignored barriers below
its own version, and a running replica kept serving. `AcceptedDataLossTest` read a lost row on both
engines. The procedure only told the operator to stop the dispatchers.

## Options

| Option | Result |
|---|---|
| Reset when a barrier's version goes back | Not built. A node that is cut off until the new history has passed its version sees nothing. |
| Compare the running hash in each barrier | Not built. The leader would need the hash of any version that a dispatcher knows. |
| A history id in the replicated state | Not built. The new leader is usually the survivor, which was not formatted, and it would answer barriers before a formatted node had proposed the id. |
| The history id in the high bits of the Raft term | Chosen. |

Every majority includes a node that was formatted, or confirmed by one, so the first leader has the
new id. Each barrier and leader announcement already carries the term, and no stored format changes.
The new history also reuses no term, so a client that knew a high term accepts the new leader.

The id is the time of the command in seconds, because the lost disks may have been the only ones that
knew the previous id. A cluster starts in history 0, so the first loss needs no correct clock. A
second one gets an id above the surviving certifiers' history (bugs/history-id-depends-on-clock.md).

A dispatcher's event loop replaces all of its state instead of clearing each cache, so that a later
cache cannot be forgotten. A replica that is cut off from the certifiers would still serve a
dispatcher of the new history, so its heartbeat names its own.

## Files that outlive the Raft log

A node whose Raft log was corrupt keeps its writeset log, which may be longer than the surviving
history. The store skips versions that it holds, so it streamed lost commits under reused versions.
`format` now moves those files aside if the Raft log is empty. A node that had rebuilt a part of its
Raft log keeps them; a subscriber's hash check then refuses them.
