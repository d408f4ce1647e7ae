"""TRUNCATE or DDL stops the writers of every table with the same name, whatever its schema and privileges.

Trigger: a role truncates its own table staging.seats, or a temporary table seats, and fills it with a statement that
  takes 10 s.
Expected: updates of public.seats are not delayed.
Former cause: FenceRequest.addTable keeps only the last part of the name, Preconditions.acquireFence takes the fence
  before any replica has resolved the name or checked a privilege, and LockTable.isFenced matches all schemas.
"""

from support.cluster import PASSWORD
from support.sql import StatementLoop, execute

LOAD_SECONDS = 10


def test_fence_blocks_other_schemas(cluster):
    cluster.execute("CREATE TABLE seats (id int PRIMARY KEY, hold_count int); INSERT INTO seats VALUES (1, 0)")
    cluster.execute(f"CREATE ROLE loader LOGIN PASSWORD '{PASSWORD}'; "
                    "CREATE SCHEMA staging; GRANT ALL ON SCHEMA staging TO loader")
    loader = cluster.connect(user="loader")
    delays = {}
    for schema in ("staging", "pg_temp"):
        table = f"{schema}.seats"
        execute(loader, f"CREATE TABLE {table} (id int)")
        writer = StatementLoop(
            cluster.connect(dispatcher=2), "UPDATE public.seats SET hold_count = hold_count + 1 WHERE id = 1")
        for sql in ("BEGIN", f"TRUNCATE {table}",
                    f"INSERT INTO {table} SELECT 1 FROM pg_sleep({LOAD_SECONDS})", "COMMIT"):
            execute(loader, sql)
        delays[table] = round(writer.stop(), 1)
    assert max(delays.values()) < LOAD_SECONDS / 2, (
        f"the longest update of public.seats in seconds, by the table that was loaded: {delays}")
