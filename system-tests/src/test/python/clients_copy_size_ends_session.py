#!/usr/bin/python3
"""COPY FROM STDIN of more than 1/12 of the dispatcher's heap ends the session, however small its rows are.

Class: other. Promises: L2 (COPY streams without a size limit), L4 and C1 (psql, pg_restore).
Trigger: one COPY of 48 MB through the simple protocol, in rows of 1 kB and messages of 8 kB, with -Xmx400m.
Cause: Session.processInput calls ClientInput.onMessagesCompleted only while `script` is null. The script of
the Query message lasts until CopyDone, so six times the size of all CopyData messages stays reserved.
Control: one transaction loads the same rows with four COPY statements.
"""

import psycopg

from harness import Cluster, run_reproducer

ROW_COUNT = 48_000
ROWS_PER_MESSAGE = 8
MESSAGE = (b"x" * 999 + b"\n") * ROWS_PER_MESSAGE


def reproduce(launcher, port, is_control):
    statement_count = 4 if is_control else 1
    with Cluster(launcher, port, replicas=1, dispatchers=1, java_options="-Xmx400m") as cluster:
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
            return False, f"a COPY of small rows exceeded the memory budget: {error}"
        assert cluster.execute("SELECT count(*) FROM notes") == [(ROW_COUNT,)]
    return True, f"{ROW_COUNT} rows were loaded"


run_reproducer(reproduce)
