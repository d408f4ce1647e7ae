# A relay through a paused leader stalls clients for 3 s

**Found** by a model that retested the fix in `dispatcher-reaches-only-leader.md`, which caused it. A dispatcher reached a
follower through the leader. A pause of that leader stalled its clients for 3.3 s, and for 0.7 s before that fix.

**Cause.** `CertifierLinks.Peer.updateRelay` kept an established relay for 15 unanswered heartbeats, even if its carrier was silent.
Until then the dispatcher heard no majority.

**Fix.** A relay that is needed is replaced once its target is silent, its carrier no longer answers directly, and another certifier
does. In one run of the same case, the longest stall was 0.8 s. No message changes.

**Cost.** A carrier that stalls for about 0.6 s can cause one more connection.

**Test.** `CertifierScenarioTest.clientReplacesRelayThroughPausedLeader` failed without the fix, with either follower as the new leader.
