"""NOLOGIN and REVOKE CONNECT make open sessions unusable. A renaming and a revoked membership must not either.

Trigger: one of those statements runs while the role has a session. For the membership, the session has run SET ROLE,
  and now runs RESET ROLE.
Expected: as on one server, only new logins and new SET ROLE commands are affected.
Actual: the session stays connected, and its statements fail with 28000 or 42501.
Cause: BackendPool.updateLogins retires all backends after a role change. BackendConnector.connect then repeats the
  login, and PooledBackend.applySettings repeats SET ROLE, under the current privileges.
"""

from support.cluster import PASSWORD
from support.known_issues import known_issue
from support.sql import execute, find_error

# The role change, and the session's statements before and after it.
CASES = [
    ("ALTER ROLE {role} NOLOGIN", "SELECT 1", "SELECT random()"),
    ("REVOKE CONNECT ON DATABASE lazyrep FROM {role}", "SELECT 1", "SELECT random()"),
    ("ALTER ROLE {role} RENAME TO renamed", "SELECT 1", "SELECT random()"),
    ("REVOKE tenant FROM {role}", "SET ROLE tenant", "RESET ROLE"),
]


@known_issue("2 of 4 open sessions failed, .*not permitted to log in.*permission denied for database")
def test_role_change_breaks_open_sessions(cluster):
    cluster.execute("CREATE ROLE tenant; REVOKE CONNECT ON DATABASE lazyrep FROM PUBLIC")
    errors = []
    for index, (change, first_sql, later_sql) in enumerate(CASES):
        for role in (f"app_{index}", f"other_{index}"):
            cluster.execute(f"CREATE ROLE {role} LOGIN PASSWORD '{PASSWORD}' IN ROLE tenant; "
                            f"GRANT CONNECT ON DATABASE lazyrep TO {role}")
        session = cluster.connect(dispatcher=2, user=f"app_{index}")
        execute(session, first_sql)
        cluster.execute(change.format(role=f"app_{index}"))
        errors += filter(None, [find_error(session, later_sql)])
    assert not errors, f"{len(errors)} of {len(CASES)} open sessions failed, expected 0: {errors}"
