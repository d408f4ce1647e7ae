"""A row of half the documented size limit gets the retryable 57P03 at every attempt, although no other client exists.

Trigger: one client inserts or updates a row of 85 MB with -Xmx1g, which is 1/12 of the heap. No fault.

Effect: "57P03 other clients use the memory that the writeset on the replica needs", after the dispatcher has repeated the
statement for 5 s. An application that retries 57P03, as the manual requires, never ends. That holds for every row between
about (heap / 2 - 48 MB) / 7 and heap / 6: from 67 to 170 MB here, and from 290 MB with the recommended -Xmx4g.

Cause: the transaction holds several reservations at once: ReplyRouter for the received row, CaptureMemory (3 times the row)
and LargeSubmission.reserveMemory (48 MB and 4 times the row). MemoryBudget.createRefusal compares only the refused one with
the limit, and so takes the transaction's own other reservations for those of other clients.
"""

import contextlib

from support.cluster import Cluster
from support.known_issues import known_issue
from support.sql import find_error

ATTEMPT_COUNT = 3


def insert_row(megabytes):
    """Returns the error of the last attempt."""
    with Cluster(dispatchers=1, java_options="-Xmx1g") as cluster, contextlib.closing(cluster.connect()) as connection:
        cluster.execute("CREATE TABLE files (id int PRIMARY KEY, content text)")
        for _ in range(ATTEMPT_COUNT):
            error = find_error(connection, f"INSERT INTO files VALUES (1, repeat('x', {megabytes << 20}))")
            if error is None or not error.startswith("57P03"):
                break
        return error


@known_issue("attempt 3 of the only client got 57P03")
def test_lone_client_gets_no_retryable_error():
    error = insert_row(85)
    assert error is None or error.startswith("53200"), f"attempt {ATTEMPT_COUNT} of the only client got {error}"


def test_control_with_smaller_row():
    assert insert_row(50) is None
