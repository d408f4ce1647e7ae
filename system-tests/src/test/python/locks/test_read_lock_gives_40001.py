"""Where one server makes a LOCK TABLE and a read wait for each other, one gets 40001.

Trigger: a holder locks the holds for seat 2, and a seller reads them and sells seat 1. They use two replicas, or the
  read leads an ordinary transaction at READ COMMITTED. Or the holder is idle for 2 s, in which the seller commits.
Expected: both commit.
Cause: the lock exists on one replica, so only certification orders the two.
"""

import concurrent.futures

from support.cluster import Cluster
from support.known_issues import known_issue
from support.lock_release import LIST_WAITERS_SQL
from support.read_locks import BEGIN_READ_COMMITTED, READ_SQL, SALE_SQL, SCHEMA, cache_analyses
from support.sql import execute_all, try_execute_all
from support.waiting import wait_for_result


@known_issue("errors of the seller and the holder: .*40001", race="the order of the sessions is not forced")
def test_read_lock_gives_40001():
    hold = ["LOCK holds", "INSERT INTO holds VALUES (2)"]
    errors = {}
    with concurrent.futures.ThreadPoolExecutor() as executor, Cluster(dispatchers=1) as cluster:
        cluster.retry_transaction(SCHEMA)
        fixed, ordinary = [cluster.connect(replica=1), cluster.connect(replica=2)], [cluster.connect(), cluster.connect()]
        for connection in fixed + ordinary:
            cache_analyses(connection)
        seller, holder = fixed
        execute_all(holder, "BEGIN", *hold)
        future = executor.submit(try_execute_all, seller, "BEGIN", READ_SQL, SALE_SQL, "COMMIT")
        concurrent.futures.wait([future], timeout=5)
        holder_error = try_execute_all(holder, "COMMIT")
        errors["idle holder"] = future.result(30), holder_error
        for begin_sql, (seller, holder) in ("BEGIN", fixed), (BEGIN_READ_COMMITTED, ordinary):
            execute_all(seller, begin_sql, READ_SQL, SALE_SQL)
            future = executor.submit(try_execute_all, holder, begin_sql, *hold, "COMMIT")
            wait_for_result(lambda: future.done() or cluster.retry_transaction(LIST_WAITERS_SQL), "the lock wait")
            errors[begin_sql] = try_execute_all(seller, "COMMIT"), future.result(30)
    assert set(errors.values()) == {(None, None)}, f"errors of the seller and the holder: {errors}"
