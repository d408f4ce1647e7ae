"""Dynamic SQL in a parallel worker reads a stale `last_value`.

Trigger: a PARALLEL SAFE routine reads a sequence whose name comes from a table, in a parallel worker, after another replica's
transaction has drawn from it and rolled back. The test forces the worker with a planner setting.

Effect: the routine returns the value of the last committed draw. Without a worker it gets 0A000.

Cause: check_sequence_reads in sequence-reads.sql looks only at the locks and scan counters of the leader's backend. It does
not use SessionEffects.mayRunInWorker, as SnapshotCheck and FootprintTracker do.
"""

from support.cluster import Cluster
from support.known_issues import known_issue
from support.sql import execute, try_execute

SCHEMA = """
    CREATE SEQUENCE order_ids; CREATE TABLE sequence_names (name text); INSERT INTO sequence_names VALUES ('order_ids');
    CREATE FUNCTION read_position(name text) RETURNS bigint LANGUAGE plpgsql STABLE PARALLEL SAFE
    AS $$ DECLARE result bigint; BEGIN EXECUTE 'SELECT * FROM ' || name INTO result; RETURN result; END $$"""
CORRECT_OUTCOMES = [([(100,)], None), (None, "0A000")]


def read_position(uses_worker):
    with Cluster(replicas=2, dispatchers=1) as cluster:
        cluster.retry_transaction(SCHEMA)
        reader, writer = cluster.connect(replica=1), cluster.connect(replica=2)
        if uses_worker:
            execute(reader, f"SET {'force_parallel_mode' if reader.server_version < 160000 else 'debug_parallel_query'} = on")
        execute(writer, "BEGIN; SELECT nextval('order_ids') FROM generate_series(1, 100)")
        execute(writer, "ROLLBACK")
        return try_execute(reader, "SELECT read_position(name) FROM sequence_names")


@known_issue(r"assert \(\[\(1,\)\], None\) in")
def test_worker_reads_current_value():
    assert read_position(uses_worker=True) in CORRECT_OUTCOMES


def test_control_without_worker():
    assert read_position(uses_worker=False) in CORRECT_OUTCOMES
