# The 40001 of an identity trigger was not retried

[Native leases](../native-leases.md) have since replaced the mechanism on this page, and closed its open cases.

Found by a model that tested isolation.

| | |
|---|---|
| Symptom | An autocommit statement that inserted a parent in a `WITH` query, and then its child, got `40001` beside another `INSERT`. |
| Cause | `RetryPolicy` retries a `RAISE` only if it names the schema `lazyrep_internal`. The three in `identity.sql` did not. |
| Fix | They name it. |
| Not changed | The `RAISE` statements for concurrent schema changes, bulk copies and removed WAL also lack it. |
| Cost (reasoned) | None. |
| Test | `isolation_nested_identity_insert_gets_40001.py` |
