"""Unrelated DDL during the commit of a table reload stops the apply on all replicas permanently.

Trigger: a function with an SQL-standard body (RETURN or BEGIN ATOMIC) reads table prices. One session commits TRUNCATE
  and INSERT of more than 1 MB into prices. Meanwhile another runs CREATE VIEW ... AS SELECT 1.
Expected: each transaction commits or gets 40001, and the cluster continues to serve.
Former cause: after a schema change, TransactionExecutor.apply reloads CodeIndex and RoutineFacts on its
  catalogConnection. Their pg_get_function_sqlbody waits for ACCESS SHARE on prices. The early apply holds ACCESS
  EXCLUSIVE until the stream reaches its commit or abort record, which follows the schema change. BlockerResolver
  watches only the applier's connections, so it does not see this deadlock.
"""

import threading
import time

import pytest

from support.sql import execute, find_error, find_login_error, retry_transaction
from support.waiting import wait_until

ROUND_COUNT = 3
RECOVERY_TIMEOUT_SECONDS = 60


def test_reload_with_ddl_hangs_cluster(cluster):
    loader, migrator = cluster.connect(dispatcher=1), cluster.connect(dispatcher=2)
    body = "RETURN (SELECT count(*) FROM prices)"
    execute(loader, "CREATE TABLE prices (id int PRIMARY KEY, label text)")
    execute(loader, f"CREATE FUNCTION count_prices() RETURNS bigint LANGUAGE sql STABLE {body}")
    view_count = 0
    for round_number in range(1, ROUND_COUNT + 1):
        # The replicas can still be applying the previous round.
        retry_transaction(loader, "BEGIN; TRUNCATE prices;"
                                  "INSERT INTO prices SELECT id, md5(id::text) FROM generate_series(1, 200000) id")
        commit = threading.Thread(target=find_error, args=(loader, "COMMIT"), daemon=True)
        commit.start()
        deadline = time.monotonic() + 30
        while commit.is_alive() and time.monotonic() < deadline:
            view_count += 1
            find_error(migrator, f"CREATE VIEW view_{view_count} AS SELECT 1")
            time.sleep(0.2)
        if not wait_until(lambda: find_login_error(cluster) is None and not commit.is_alive(),
                          RECOVERY_TIMEOUT_SECONDS):
            pytest.fail(f"{RECOVERY_TIMEOUT_SECONDS} s after round {round_number}, SELECT 1 gets "
                        f"{find_error(migrator, 'SELECT 1')!r} and a login gets {find_login_error(cluster)!r}")
