"""A schema change with a lock_timeout must get 55P03 behind an open writer of its table, and not abort that writer.

Trigger: a table has an open writer on replica-1, and a session with a lock_timeout alters it on replica-2.
Cause: the statement sees only the locks of its own replica.
Expected: ALTER TABLE gets 55P03, and the writer commits.
"""

import pytest

from support.known_issues import known_issue
from support.sql import execute, try_execute


@known_issue(r"SQLSTATEs of ALTER TABLE and the writer's COMMIT: \[None, '40001'\]")
@pytest.mark.cluster(dispatchers=1)
def test_schema_change_ignores_lock_timeout(cluster):
    cluster.execute("CREATE TABLE shows (id int PRIMARY KEY, sold int); INSERT INTO shows VALUES (1, 0)")
    for replica in 1, 2:
        cluster.wait_for_replica(replica)
    writer, migration = cluster.connect(replica=1), cluster.connect(replica=2)
    execute(migration, "SET lock_timeout = '500ms'")
    execute(writer, "BEGIN; SELECT clock_timestamp(); UPDATE shows SET sold = 1")
    sqlstates = [try_execute(migration, "ALTER TABLE shows ADD name text")[1], try_execute(writer, "COMMIT")[1]]
    assert sqlstates == ["55P03", None], f"SQLSTATEs of ALTER TABLE and the writer's COMMIT: {sqlstates}"
