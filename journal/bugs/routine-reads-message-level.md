# A routine read a wrong client_min_messages

The project's own records named it, and a model that tested applications reproduced it. A routine that computed the
parameter's name got `log`, to which the trace of dynamic SQL lowers the level.

Readers were detected only by the name in their text. `current_setting` now has an SQL body, which the planner inlines, and
which returns the client's level during the trace. Refusing computed names would have broken ordinary helper functions.

Reasoned, not measured: planning a call costs two inlinings. With a constant name, execution costs the same as before. The
test is `SessionStateTest.showsItsOwnMessageLevelToDynamicSql`.

A model that retested the fix found that a dynamic `SHOW` still returned `log`. `SHOW` calls no function that could be
replaced, so the trace now gives it the `0A000` of a static `SHOW`. The test is
`SessionStateTest.refusesADynamicShowOfTheLoweredMessageLevel`.

A routine's `SHOW ALL` listed the trace's values too. A statement that reaches a static `SHOW ALL`, or an `EXECUTE` of just that
literal, now runs without the trace, and gets `0A000` only if it also runs dynamic SQL. A computed `SHOW ALL` gets `0A000`, because it
is known only once the trace reports it. By the code, a trigger's static `SHOW ALL` can still list the trace's values. The tests are
`apps_routine_shows_wrong_message_level.py` and `SessionStateTest.showAllInRoutineListsMessageLevelOfSessionOrIsRefused`.
