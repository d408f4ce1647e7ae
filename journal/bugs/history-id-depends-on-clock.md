# A second accepted data loss with an earlier clock went unnoticed

**Found** by a model that tested the core. `format --accept-data-loss` ran with a clock a day ahead, and later again with the correct
one. Old sessions continued, every session read a lost commit, and the health was ok.

**Cause.** The command takes the history id from the clock. The survivor's higher term won, so the reused versions stayed in the old history.

**Fix.** While a round of probes shows that a majority is damaged, or formatted and not yet confirmed, the floor's term is in a history
above the last one with a reported election (`RestartRule.computeMinimumTerm`). No such node votes before it has a floor. Only terms with
an election count, so that all nodes compute the same id, and a correct clock's id stays. `format` also leaves the history of the term on
an old disk. No format or message changes.

**What remained.** The clock still decided if no remaining certifier had seen an election of the previous history
([second-data-loss-reuses-history-id.md](second-data-loss-reuses-history-id.md)).

**Tests.** `DiskFaultTest.eachAcceptedDataLossRaisesHistoryIdDespiteEarlierClock` and
`RestartRuleTest.floorLeavesSurvivorsHistoryUntilFormattedPeerIsConfirmed`.
