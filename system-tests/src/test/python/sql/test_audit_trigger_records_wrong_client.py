"""An audit trigger stores NULL as the client's address, and an internal statement as its query.

Trigger: inet_client_addr() anywhere, and current_query() in a deferred trigger.
Cause: the function describes the agent's Unix socket, and deferred triggers run inside the agent's call of
  run_deferred_triggers.
"""

import pytest

from support.known_issues import known_issue

STATEMENT = "INSERT INTO refunds VALUES (1)"


@known_issue(r"the audit log has \[\(None, 'SELECT lazyrep_internal\.run_deferred_triggers")
@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_audit_trigger_records_wrong_client(cluster):
    address = ("inet_client_addr()")
    cluster.retry_transaction(f"""
        CREATE TABLE refunds (id int PRIMARY KEY);
        CREATE TABLE audit_log (address inet, query text);
        CREATE FUNCTION log_change() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN INSERT INTO audit_log VALUES ({address}, current_query()); RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER log_change AFTER INSERT ON refunds
        INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION log_change()""")
    cluster.retry_transaction(STATEMENT)
    rows = cluster.execute("SELECT host(address), query FROM audit_log")
    assert rows == [("127.0.0.1", STATEMENT)], f"the audit log has {rows}"
