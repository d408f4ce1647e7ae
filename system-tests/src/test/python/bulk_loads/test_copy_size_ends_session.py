"""COPY FROM STDIN of more than 1/12 of the dispatcher's heap ends the session, however small its rows are.

Trigger: one COPY of 48 MB through the simple protocol, in rows of 1 kB and messages of 8 kB, with -Xmx400m.
Former cause: Session.processInput calls ClientInput.onMessagesCompleted only while `script` is null. The test of the
  Query message lasts until CopyDone, so six times the size of all CopyData messages stays reserved.
"""

import psycopg
import pytest

ROW_COUNT = 48_000
ROWS_PER_MESSAGE = 8
MESSAGE = (b"x" * 999 + b"\n") * ROWS_PER_MESSAGE


@pytest.mark.cluster(replicas=1, dispatchers=1, java_options="-Xmx400m")
def test_copy_size_ends_session(cluster):
    statement_count = 1
    cluster.execute("CREATE TABLE notes (body text)")
    connection = psycopg.connect(**cluster.get_connection_options())
    try:
        for _ in range(statement_count):
            with connection.cursor().copy("COPY notes FROM STDIN") as copy:
                for _ in range(ROW_COUNT // ROWS_PER_MESSAGE // statement_count):
                    copy.write(MESSAGE)
        connection.commit()
    except psycopg.OperationalError as error:
        if "a large message" not in str(error):
            raise
        pytest.fail(f"a COPY of small rows exceeded the memory budget: {error}")
    assert cluster.execute("SELECT count(*) FROM notes") == [(ROW_COUNT,)]
