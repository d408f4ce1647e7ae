# The log owns roles and grants

An operator can create roles and grant directly on an attached server. Four bugs came from not knowing which ones those were.

| bug | fix |
|---|---|
| A local role in a base backup could log in to a restored cluster | No dispatcher accepts a local role. |
| DDL that needed a local membership committed, and did not replay | It gets `0A000` if its role has a local membership, `CREATE` on the database, `INHERIT` or `SUPERUSER`. |
| A log of formats 1 to 3 that named a local role did not replay | The applier creates that role without login, and repeats the batch. It does not if the server has lost a role of the log. |
| `verify` omitted the roles of formats 1 to 3 | They get keys, at the start and during a replay, if the cluster has no attached server. |

**Mechanism.** `role_origins` (`local-roles.sql`) lists each role and each such privilege. The applier adds what its own transaction
has written as logged, and anything else that is new as local. At the first start there is no history, so everything counts as logged,
except roles that the log cannot create: superusers, replication roles and members of predefined roles.

| rejected option (reasoned) | why |
|---|---|
| Remove the local grants during the trial, which would refuse only DDL that needs them | The trial of a large transaction commits. |
| Repeat a replay that got `42501` as a superuser | Client code could raise that error on purpose. |
| Refuse all DDL while any local grant exists | `GRANT pg_monitor` was possible only on the server, and is harmless. |

**Wrong guesses.** "What the applier has written is logged" also adopted a local role that the log had just renamed out of its way;
an existing test caught it. And the advice of the new error exposed another bug: after a direct `REVOKE`, the same `GRANT` through a
dispatcher equalled the stored state, and was never logged. `omit_repeated_local_grants` fixes that.

**What no rule can decide.** Take a role that exists on an attached server at the upgrade. In one history an old log created it, and a
fault changed it on one server. In another, the operator created it on each server with those definitions. The catalogs are equal, and
the log is truncated. `verify` must fail for the first and pass for the second, and a restored cluster must accept its login only in the
first. With an attached server, such a role therefore keeps its login and is not compared, until a renaming logs it.

**Two later fixes.** The applier also creates the missing role of an old large transaction. And the trial repeats the check of privileges,
because a transaction's snapshot hides a later grant that the server already honors.

**Tests.** `LocalRolesTest`, `test_local_privilege_prevents_restore.py`, `test_restore_keeps_local_login.py` and `test_verify_ignores_old_roles.py`.
The last two each have an expected failure for the undecidable case.
