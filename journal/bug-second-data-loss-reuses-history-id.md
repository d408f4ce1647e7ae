# A second accepted data loss reused the id of the lost history

**Found** by a model that read the code, and reproduced by another. The first `format --accept-data-loss` had a clock a day ahead.
The only disk that survived the second loss had that history's id, but none of its elections. A running session read a lost commit
for the whole 90 s of the test.

**Cause.** The survivor looks like a certifier that was just formatted, so its id became that of the new history too.

**Fix.** `format` reads the history id from the heartbeat of each running replica, and takes a higher one. No message changes.

**Rejected.** Raising the id above every certifier's term, with or without an election, gives the same id at both losses if the
survivor has stored nothing in between. A random id can be lower than the lost one, whose nodes then ignore the new leader.

**Open.** If no replica that knows the lost history answers `format`, the clock still decides, and a dispatcher or an unreachable
replica that keeps running can serve lost commits. Asking dispatchers needs a new message version, and would not cover unreachable nodes.

**Tests.** `durability_second_data_loss_reuses_history_id.py` failed without the fix.
`durability_second_data_loss_without_replica.py` is the expected failure.
