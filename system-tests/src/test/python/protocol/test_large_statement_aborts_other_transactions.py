"""One statement below the message limit blocks a replica's event loop, and the transactions of other clients get 40001.

Trigger: a client sends a bytea literal of 30 MB, which is 60 MB of SQL text, as psycopg2 and Django do for a file. No fault.

Effect: the agent answers no heartbeat for over 1 s, so dispatchers take the replica for failed. All of its open transactions
get "40001 could not serialize access due to the failure of replica-1", including those at READ COMMITTED. The statement is
then hedged or retried, and does the same to the next replica.

Cause: the agent decodes and lexes the whole text on its only event loop, several times: Codecs.readString,
StatementProfile.of (from ProfileCache.createEntry) and CodeWords.of (from CodeIndex.computeReach). The token limits do not
bound the characters of one token. The dispatcher lexes it on a client loop too (ParsedStatement.parse).
"""

import contextlib

from support.cluster import Cluster
from support.known_issues import known_issue
from support.sql import StatementLoop, execute, find_error


def insert_file_beside_holder(value_bytes):
    with Cluster(dispatchers=2, java_options="-Xmx2g") as cluster:
        cluster.execute("CREATE TABLE files (id int PRIMARY KEY, content bytea);"
                        "CREATE TABLE seats (id int PRIMARY KEY); INSERT INTO seats VALUES (1)")
        with contextlib.closing(cluster.connect(dispatcher=2)) as holder, contextlib.closing(cluster.connect()) as uploader:
            execute(holder, "BEGIN ISOLATION LEVEL READ COMMITTED; SELECT FROM seats FOR UPDATE")
            holder_loop = StatementLoop(holder, "SELECT random()")
            upload_error = find_error(uploader, f"INSERT INTO files VALUES (1, '\\x{'ab' * value_bytes}')")
            holder_loop.stop()
            assert holder_loop.errors[:1] == [], f"the other client got {holder_loop.errors[0]}; the upload got {upload_error}"
            assert (upload_error, find_error(holder, "COMMIT")) == (None, None)


@known_issue("the other client got 40001", race="the effect depends on the speed of the machine")
def test_other_transaction_survives_large_statement():
    insert_file_beside_holder(30_000_000)


def test_control_with_small_statement():
    insert_file_beside_holder(1_000_000)
