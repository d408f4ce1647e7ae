"""CREATE TABLE with a name of 59 bytes or more gets 0A000 after it has waited for a creation that rolls back.

Cause: the origin's generated names avoid the uncommitted ones, and the trial's do not. `check_generated_names` does not
recognize a name that was truncated for its number.
"""

import concurrent.futures

import pytest

from support.known_issues import known_issue
from support.sql import execute, try_execute
from support.waiting import wait_for_result

pytestmark = pytest.mark.cluster(replicas=1, dispatchers=1)


def create_after_rollback(cluster, name_length):
    sql = f"CREATE TABLE {'t' * name_length} (id bigserial PRIMARY KEY)"
    first = cluster.connect()
    execute(first, f"BEGIN; {sql}")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        creation = executor.submit(try_execute, cluster.connect(), sql)
        wait_for_result(lambda: cluster.execute("SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock'"), "a lock wait")
        execute(first, "ROLLBACK")
        return creation.result()[1]


@known_issue("CREATE TABLE got 0A000")
def test_table_with_long_name_is_created(shared_cluster):
    sqlstate = create_after_rollback(shared_cluster, 60)
    assert sqlstate is None, f"CREATE TABLE got {sqlstate}"


def test_control_with_short_name(shared_cluster):
    assert create_after_rollback(shared_cluster, 10) is None
