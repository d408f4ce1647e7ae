"""An INSERT of several rows gets 2200H although setval has moved its identity sequence back.

Promise: setval affects all later transactions, and survives a rollback.
Trigger: 8 of 10 values are drawn, and a transaction calls setval(1) and rolls back. Another replica then inserts 5
  rows.
Expected: the ids 1 to 5.
The bug: 2200H, because a replica's storage followed the counter only if it was exhausted before the statement.
"""

import pytest

from support.sql import execute, try_execute


@pytest.mark.cluster(dispatchers=1)
def test_identity_exhausted_within_statement(cluster):
    first, second = cluster.connect(replica=1), cluster.connect(replica=2)
    execute(first, "CREATE TABLE tickets (id int GENERATED ALWAYS AS IDENTITY (MAXVALUE 10), seat int)")
    execute(first, "INSERT INTO tickets (seat) SELECT generate_series(1, 8)")
    execute(first, "BEGIN; SELECT setval('tickets_id_seq', 1, false); ROLLBACK")
    rows, error = try_execute(second, "INSERT INTO tickets (seat) SELECT generate_series(1, 5) RETURNING id")
    assert rows == [(1,), (2,), (3,), (4,), (5,)], f"SQLSTATE: {error}; ids: {rows}"
