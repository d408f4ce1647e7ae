# A dispatcher that reaches only the leader refuses reads, and is reported as up

**Found** by a model that tested the core. One follower was stopped, and a dispatcher's link to the other was cut. Each of its reads
got `57P03`, and `/health` returned 200. The last release fails too.

**Cause.** A barrier needs the terms of a majority, but `CertifierLinks.updateRelay` and `hasLeaderContact` consider only the leader.

**Fix.** A client also opens relays while it hears no majority. A leader with a quorum reaches that majority, so it can carry them,
and one without steps down, which `/health` already reports. The follower itself still answers each barrier. No message changes.

**Cost.** A relayed barrier takes one more hop. Nothing changes while a majority answers directly.

**Tests.** `CertifierScenarioTest.clientReachesMajorityThroughLeader` failed without the fix.
`durability_dispatcher_reaches_only_leader.py` now requires a fresh read, and no longer accepts a 503 instead.
