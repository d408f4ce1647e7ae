# lastval ignored the identity column of a temporary table

Found by a model that tested the clients.

**Symptom.** `lastval()` returned another table's id, and `currval` got `55000`.

**Cause.** Both read the agent's session variables, and nothing reported these draws to the agent.

**Fix.** `currval` of a temporary sequence is native. The backend's native `lastval` is reported if it belongs to a
temporary sequence, before `lastval()` and before an internal draw replaces it.

**Failed attempt.** With the identity triggers on temporary tables, a tester's insertion of 50,000 rows took 21.6 s
instead of 0.055 s, and `DISABLE TRIGGER ALL` got `42501`.

**Not covered.** By the code, `lastval()` returns the previous value instead of `55000` once the table is dropped.

**Cost (reasoned).** A catalog lookup at those calls, on backends with a temporary schema.

**Test.** `SequenceValuesTest.showsTheIdentityOfATemporaryTableInLastval`.
