# An election moves the home while locks are held (open)

Found by a model that tested the core. c1b740d has it too.

| | |
|---|---|
| Symptom | The certifier leader is killed while replica-2 is the home. `SKIP LOCKED` on another dispatcher then returns a locked row, on replica-1. One of the two holders gets `40001` at its commit. |
| Cause | `HomeTable` is in the leader's memory. The new leader accepts the first claim, which can precede the holder's renewal by up to 1 s. |
| Fixes considered, not implemented | The claims could be part of the replicated state, which changes its format. Or a new leader could accept only renewals for 1 s, but `ClaimHome` does not tell them from new claims, and every election would delay lockers. |
| Test | The expected failure `isolation_election_moves_home.py` |
