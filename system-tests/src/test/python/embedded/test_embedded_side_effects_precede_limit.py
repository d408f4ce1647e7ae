"""The embedded engine calls pg_notify, set_config and nextval for rows that LIMIT drops.

Trigger: the select list has such a call, and the query has LIMIT and an ORDER BY that needs a sort.
Expected: PostgreSQL evaluates volatile functions after the sort and the limit. 0A000 is accepted too.
Former cause: H2 evaluates the select list before it sorts, and ExpressionTranslator refuses these calls only in
  subqueries.
"""

import psycopg2.errors
import pytest

from support.sql import execute
from support.waiting import wait_until

END_PAYLOAD = "end"
EXPECTED_EFFECTS = {"payloads": ["B"], "setting": "B", "nextval": 1}


@pytest.mark.cluster(engine="embedded", replicas=1, dispatchers=1)
def test_embedded_side_effects_precede_limit(cluster):
    connection = cluster.connect()
    execute(connection, "CREATE TABLE waiting_list (fan text PRIMARY KEY, priority int)")
    execute(connection, "INSERT INTO waiting_list VALUES ('A', 3), ('B', 1), ('C', 2)")
    execute(connection, "CREATE SEQUENCE offer_ids")
    execute(connection, "LISTEN offers")
    try:
        [(offer_id, _, _)] = execute(connection, """
            SELECT nextval('offer_ids'), pg_notify('offers', fan), set_config('app.fan', fan, false)
            FROM waiting_list ORDER BY priority LIMIT 1""")
    except psycopg2.errors.FeatureNotSupported:
        return
    [(setting,)] = execute(connection, "SHOW app.fan")
    execute(connection, f"NOTIFY offers, '{END_PAYLOAD}'")

    def read_payloads():
        connection.poll()
        return [notification.payload for notification in connection.notifies]

    if not wait_until(lambda: END_PAYLOAD in read_payloads(), timeout_seconds=20):
        raise TimeoutError(f"no notification with payload={END_PAYLOAD!r} within 20 s")
    effects = {"payloads": read_payloads()[:-1], "setting": setting, "nextval": offer_id}
    assert effects == EXPECTED_EFFECTS, f"{effects}, expected {EXPECTED_EFFECTS}"
