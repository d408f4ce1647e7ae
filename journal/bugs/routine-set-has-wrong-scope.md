# SET LOCAL outlived its transaction, and a routine's SET was lost

Found by a model that tested the clients.

**Symptom.** An `INSERT` went to another schema's table, because the session had kept a local `search_path`, or had
lost the one that a routine set after `RESET ALL`.

**Cause.** A routine's `SET` is found by comparing the final value with the journal or a baseline. The end of a `SET`
clause reverts a local `set_config`, but not its journal entry. `RESET ALL` and a rollback outdate the baseline.

**Fix.** The journal marks local assignments in routines. A difference from such an entry is ignored unless code with a
`SET` of that parameter has run, and then gets `0A000` if it can be an earlier local value.
With an outdated baseline, the session takes the final value if
such code has run.

**Cost (reasoned).** One more journal entry for each assignment.

**Tests.** `SessionStateTest.discardsALocalValueThatASetClauseRestores` and
`keepsARoutinesAssignmentAfterResetAllOrARollback`.
