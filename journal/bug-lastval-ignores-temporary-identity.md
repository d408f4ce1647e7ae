# lastval ignored the identity column of a temporary table

Found by a model that tested the clients.

**Symptom.** `lastval()` returned another table's id, and `currval` got `55000`.

**Cause.** Both read the agent's session variables, and nothing reported these draws to the agent.

**Fix.** Temporary tables get the identity triggers, which report the values of a private sequence.

**Cost (reasoned).** A trigger call for each row of such a table.

**Test.** `SequenceValuesTest.showsTheIdentityOfATemporaryTableInLastval`.
