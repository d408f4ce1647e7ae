#!/usr/bin/python3
"""`skip-version` discards a large transaction without printing any of its tables, row counts or rows.

Class: other broken promise. Promises: O15, and docs/commands.md: it prints "the row counts of each table, and the
  first 1,000 rows", from which the operator redoes the work.
Trigger: no replica can apply the commit record of a large transaction. Here the early apply succeeds, and the replay
  after a lost disk fails with the ASSERT of apply_k4_assert_in_check_stops_cluster.py. A fix of that bug makes this
  script pass and leaves the cause. In the control, the transaction has 3 rows.
Expected: the output names public.orders and its rows.
Actual: it says only "a large transaction, whose rows are in the versions before its commit record", and no command
  prints those.
Cause: ChangeDescriber.describeChanges does not read the parts for Step.Large.
"""

import concurrent.futures
import re
import shutil

from harness import Cluster, execute, run_reproducer, wait_until
from operator_support import execute_on_server

SCHEMA = """
CREATE TABLE stock (id int PRIMARY KEY, remaining int);
INSERT INTO stock VALUES (1, 1);
CREATE FUNCTION is_available(order_id int) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
    IF order_id = 1 THEN ASSERT (SELECT remaining > 0 FROM public.stock); PERFORM pg_sleep(3); END IF;
    RETURN true; END $$;
CREATE TABLE orders (id int PRIMARY KEY CHECK (is_available(id)), code text)"""
SLEEP_QUERY = "SELECT pid FROM pg_stat_get_activity(NULL) WHERE wait_event = 'PgSleep'"


def reproduce(launcher, port, is_control):
    with (Cluster(launcher, port, replicas=1, dispatchers=1) as cluster,
          concurrent.futures.ThreadPoolExecutor() as executor):
        cluster.execute(SCHEMA)
        connection = cluster.connect()
        execute(connection, "BEGIN; INSERT INTO orders SELECT id, md5(id::text) FROM generate_series(1, %s) id",
                [3 if is_control else 30000])
        if is_control:
            cluster.execute("UPDATE stock SET remaining = 0")
            execute(connection, "COMMIT")
        else:
            commit = executor.submit(execute, connection, "COMMIT")
            wait_until(lambda: commit.done() or execute_on_server(cluster, "replica-1", SLEEP_QUERY), 60)
            cluster.execute("UPDATE stock SET remaining = 0")
            commit.result()
        cluster.run_command("cluster", "stop-node", "replica-1")
        shutil.rmtree(f"{cluster.directory}/data/replica-1")
        cluster.run_command("cluster", "start-node", "replica-1")
        node = {}

        def has_replay_ended():
            node.update(cluster.get_node("replica-1"))
            return node["state"] == "up" or "cannot apply version" in node["detail"]

        if not wait_until(has_replay_ended, 120):
            raise RuntimeError(f"replica-1 did not replay the log within 120 s: {node}")
        if node["state"] == "up":
            return True, "the replica applied every version, so none can be skipped"
        version = re.search(r"cannot apply version (\d+)", node["detail"])[1]
        output = cluster.run_command("skip-version", version).stdout
        return "INSERT public.orders" in output, f"skip-version printed: {output[:400]}"


run_reproducer(reproduce)
