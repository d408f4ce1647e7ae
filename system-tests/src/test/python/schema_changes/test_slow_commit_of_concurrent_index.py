"""CREATE INDEX CONCURRENTLY succeeds if its commit takes longer than the replicas' lease of 10 s.

Trigger: a trigger on the server's table of captured events delays the commit.
Former cause: the dispatcher renewed the lease only before the commit, so the replicas discarded the index.
"""

import time

import pytest

from support.replicas import execute_on_server

DELAY_SECONDS = 13
DELAY_COMMIT_SQL = f"""
    SET TRANSACTION READ WRITE; SET session_replication_role = replica;
    CREATE FUNCTION lazyrep_internal.delay_commit() RETURNS trigger LANGUAGE plpgsql
      AS 'BEGIN PERFORM pg_sleep({DELAY_SECONDS}); RETURN NULL; END';
    CREATE TRIGGER delay_commit AFTER INSERT ON lazyrep_internal.events
      FOR EACH ROW WHEN (new.kind = 'L') EXECUTE FUNCTION lazyrep_internal.delay_commit();
    ALTER TABLE lazyrep_internal.events ENABLE ALWAYS TRIGGER delay_commit;
    COMMIT"""


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_slow_commit_keeps_the_index(cluster):
    cluster.execute("CREATE TABLE fans (email text)")
    cluster.execute("TABLE fans")
    execute_on_server(cluster, "replica-1", DELAY_COMMIT_SQL)
    start_time = time.monotonic()
    cluster.execute("CREATE INDEX CONCURRENTLY by_email ON fans (email)")
    assert time.monotonic() - start_time > DELAY_SECONDS, "the trigger has not delayed the commit"
    assert cluster.execute("SELECT indisvalid FROM pg_index WHERE indexrelid = 'by_email'::regclass") == [(True,)]
