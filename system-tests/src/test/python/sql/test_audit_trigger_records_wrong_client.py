"""An audit trigger stores NULL as the client's address, and an internal statement as its query.

Trigger: inet_client_addr() anywhere, and current_query() in a deferred trigger.
Cause: the function described the agent's Unix socket, and deferred triggers run inside the agent's call of
  run_deferred_triggers.
"""

import contextlib

import pytest

from support.messages import SYNC, MessageClient, encode_executions, encode_query

STATEMENT = "INSERT INTO refunds VALUES (1)"


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_audit_trigger_records_wrong_client(cluster):
    cluster.retry_transaction("""
        CREATE TABLE refunds (id int PRIMARY KEY);
        CREATE TABLE audit_log (id int, address inet, port int DEFAULT inet_client_port(), server_address inet,
            server_port int, query text);
        CREATE FUNCTION log_change() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO audit_log VALUES (NEW.id, inet_client_addr(), DEFAULT, inet_server_addr(), inet_server_port(),
                current_query());
            RETURN NULL;
        END $$;
        CREATE CONSTRAINT TRIGGER log_change AFTER INSERT ON refunds
        INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION log_change()""")
    expected_rows = []
    for messages, expected_query in [
        ([encode_query(STATEMENT)], STATEMENT),
        ([encode_query("BEGIN; INSERT INTO refunds VALUES (2)"), encode_query("COMMIT")], "COMMIT"),
        ([encode_executions("INSERT INTO refunds VALUES (3)") + SYNC], None),
    ]:
        with contextlib.closing(MessageClient(cluster.connect())) as client:
            for message in messages:
                client.exchange(message)
            expected_rows.append((*client.socket.getsockname(), *client.socket.getpeername(), expected_query))
    rows = cluster.execute("SELECT host(address), port, host(server_address), server_port, query FROM audit_log ORDER BY id")
    assert rows == expected_rows
    assert cluster.execute("SELECT current_query()") == [("SELECT current_query()",)]
