# A writer that had paused lost its row lock without an error

Found by the lease simulation's new check that no two holders of a row overlap. A model that tested these fixes then showed the last cause on real processes.

**Symptom.** A plain writer at snapshot isolation paused away from the home. `FOR UPDATE` got its row meanwhile, and both committed. That happened
in 3 of 60 seeds, and in 1 of 100 after the first fix.

| cause | fix |
|---|---|
| Its next statement needed the home. That move rolled the old attempt back before the replay had the locks, and the replay waited for the same grant as the locker. | After a pause of 150 ms, it first moves as an idle writer does, and keeps its locks throughout. If that fails, it gets `40001`. |
| Its first statement ran during its barrier, before its batch was planned. That happens without a working home, and with a fixed replica. It was then no registered holder, so no drain waited for it and no grant aborted it. | The end of each batch registers a holder. |
| A grant overtakes its commit, which is then replayed at home. This one was only reasoned. | No replay follows if it has paused and has written that table. |
| It then locks another table, or takes an advisory lock, which renews its snapshot by a replay. My first fix had covered only the move home. | `Repeatability.canReplay` is false for a paused writer of a table that is leased or drained. Without that condition, a slow client would fail at each move from an early snapshot, although no locker can wait for it. |

My first fix fell back to the old move after 1 s, and failed in 2 of 70 seeds. I blamed the third cause for the last seed, wrongly; a trace showed the second.

**Cost.** Such a move takes a few more round trips. A paused writer of a leased table gets `40001` after a lost conflict, as on one server.

**Tests.** `test_table_lock_releases_written_row.py`, `LeaseSimulationTest.noTwoHoldersOfALockOverlap`, `LeaseEpochTest.drainWaitsForASpeculatedWrite`.
