# A backend that was slow for 100 ms lost its session's temporary tables

**Found** by a model that ran the system tests while it paused random processes of the nodes for up to 300 ms.

**Effect.** In `check_internal_retry_does_not_advance_cursor`, a session with a held cursor lost its connection after
an ordinary conflict.

**Cause.** The agent cancels a statement that blocks the applier, and terminates its backend 100 ms later. Another
backend can replace most, but not one that holds temporary tables or cursors.

**Fix.** Such a backend has 1 s. The first version gave it 2 s; a model that retested it saw the stalled apply change the home.

**Cost (reasoned).** A routine of such a session that catches every cancellation delays its replica's apply for 1 s.

**Test.** `ExecutionTest.keepsTheTemporaryTablesOfABlockerThatCancelsSlowly` fails without the fix.
