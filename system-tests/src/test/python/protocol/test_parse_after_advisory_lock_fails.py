"""At READ COMMITTED, a lone pipeline of an advisory lock and a Parse gets 40001.

Trigger: at READ COMMITTED, one pipeline runs pg_advisory_lock and then only prepares a SELECT ... FOR UPDATE, as
PQsendQueryParams and PQsendPrepare do before PQpipelineSync.

Effect: without any other client, the pipeline gets 40001 "due to concurrent row locks". One PostgreSQL server accepts it, and
so does the cluster if the pipeline also executes the prepared statement.

Cause (inferred from the error's detail): the transaction does not start at home, and must move there for the Parse. It
cannot, because a call of a session-level advisory lock is not repeated.
"""

import contextlib

from support.cluster import Cluster
from support.imports import Source
from support.known_issues import known_issue
from support.messages import SYNC, MessageClient, encode_executions, encode_parse, encode_query

OPTIONS = r"-c default_transaction_isolation=read\ committed"


def check_pipeline(server):
    server.execute("CREATE TABLE seats (id int PRIMARY KEY)")
    with contextlib.closing(MessageClient(server.connect(options=OPTIONS, sslmode="disable"))) as client:
        client.exchange(encode_query("BEGIN"))
        replies = client.exchange(encode_executions("SELECT pg_advisory_lock(1)")
                                  + encode_parse("SELECT FROM seats WHERE id = $1 FOR UPDATE", "lock_seat") + SYNC)
    assert replies == ["1", "2", "D", "C SELECT 1", "1", "Z T"]


@known_issue(r"assert \['E 40001'")
def test_pipeline_succeeds():
    with Cluster(dispatchers=1) as cluster:
        check_pipeline(cluster)


def test_control_on_one_server():
    with Cluster(replicas=1, dispatchers=1) as cluster, Source(cluster) as server:
        check_pipeline(server)
