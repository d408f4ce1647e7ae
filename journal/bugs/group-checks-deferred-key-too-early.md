# A statement group checked a deferred foreign key too early

Found by a model that tested the fast paths. Twelve sessions repeated one cascading `DELETE`, and 81 of 720 got `23503`. Alone and
on one server, none did.

**Cause.** A group runs with `SET CONSTRAINTS ALL IMMEDIATE`, so that one member cannot repair the violation of another. An
immediate check runs in the order of the trigger queue, before the deeper levels of a cascade. `StatementGroup` reported the error
of its first member as final.

**Fix.** A group reports no error of a statement. That member runs again alone, as after an error on a shared backend or in a read
group. The opposite mistake cannot happen: each later change of a row queues its own check, and a statement that can reach a user's
constraint trigger is not grouped. A savepoint with a check after each member was not built, because every member would pay for it.

A member of another event loop used to suspend grouping whenever it ran alone. That is now a separate step, or one sold-out show
would end the groups of all others.

**Cost (reasoned).** A statement that fails in a group is executed once more.

**Test.** `locks/test_group_checks_deferred_key_too_early.py`
