# A second accepted data loss reused the id of the lost history

**Found** by a model that read the code, and reproduced by another. The first `format --accept-data-loss` had a clock a day ahead.
The only disk that survived the second loss had that history's id, but none of its elections. A running session read a lost commit
for the whole 90 s of the test.

**Cause.** The survivor looks like a certifier that was just formatted, so its id became that of the new history too.

**First fix, since removed.** `format` reads the history id from the heartbeat of each running replica, and takes a higher one. No message changes.

**Rejected.** Raising the id above every certifier's term, with or without an election, gives the same id at both losses if the
survivor has stored nothing in between. A random id can be lower than the lost one, whose nodes then ignore the new leader.

**What remained.** If no replica that knew the lost history answered `format`, the clock still decided.

**Fix.** The id of a new history ends with 24 random bits: the sum of the incarnations in the round of probes that shows the loss. It is the
lowest such id that no reported term exceeds. All nodes compute the same one, also from a node that has already stored it, so the history
changes once. Two losses get one id with a probability of 2^-24. A client that has heard no leader for 3 s adopts a history with a lower id too.
Without that delay, a buffered announcement of an older history could end the current one.

A UUID in the replicated state was not built. It needs a new command and snapshot field, a leader that answers nothing before its
commit, and a second id in every message that has the term.

**Tests.** `test_second_data_loss_reuses_history_id.py`, `test_second_data_loss_without_replica.py`,
`test_second_data_loss_lowers_history_id.py` and `RestartRuleTest`.
