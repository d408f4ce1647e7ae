# A dispatcher that reaches only the leader refuses reads, and is reported as up

**Found** by a model that tested the core. One follower was stopped, and a dispatcher's link to the other was cut. Each of its reads
got `57P03`, and `/health` returned 200. The last release fails too. This is open.

**Cause.** A barrier needs the terms of a majority, but `CertifierLinks.updateRelay` and `hasLeaderContact` consider only the leader.

**Attempt.** None. The dispatcher would have to relay to a follower, or report that it lacks a majority.

**Test.** `durability_dispatcher_reaches_only_leader.py` is an expected failure.
