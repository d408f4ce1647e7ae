# A replica stayed in service while its server was shutting down

Found by a model that tested durability.

**Symptom.** After SIGTERM to the postmaster, the replica was up, and every transaction that needed a new backend got 57P03.

**Cause.** A smart shutdown waits for the agent's connections, and the agent probed only one of those.

**Fix.** `PostmasterMonitor` checks every second that `postmaster.pid` says `ready` and that the socket exists, which a
cleaner of `/tmp` can delete. Otherwise the engine restarts. For an attached server, the agent closes its connections, so the
shutdown completes. A new connection per second would detect the same, at the cost of a process each time.

**Tests.** `durability_postmaster_sigterm_stays_in_service.py`, `EngineFailureTest.reportsAServerThatAcceptsNoNewConnections`.
