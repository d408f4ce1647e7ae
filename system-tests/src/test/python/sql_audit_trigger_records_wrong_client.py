"""An audit trigger stores NULL as the client's address, and an internal statement as its query.

Promise: S1. docs/sql.md lists neither difference.
Trigger: inet_client_addr() anywhere, and current_query() in a deferred trigger.
Cause: the function describes the agent's Unix socket, and deferred triggers run inside the agent's call of
run_deferred_triggers.
Control: an immediate trigger that takes the address from pg_stat_activity.
"""

from harness import Cluster, run_reproducer

STATEMENT = "INSERT INTO refunds VALUES (1)"


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, replicas=1, dispatchers=1) as cluster:
        address = ("(SELECT client_addr FROM pg_stat_activity WHERE pid = pg_backend_pid())" if is_control
                   else "inet_client_addr()")
        cluster.retry_transaction(f"""
            CREATE TABLE refunds (id int PRIMARY KEY);
            CREATE TABLE audit_log (address inet, query text);
            CREATE FUNCTION log_change() RETURNS trigger LANGUAGE plpgsql AS $$
            BEGIN INSERT INTO audit_log VALUES ({address}, current_query()); RETURN NULL; END $$;
            CREATE CONSTRAINT TRIGGER log_change AFTER INSERT ON refunds
            INITIALLY {"IMMEDIATE" if is_control else "DEFERRED"} FOR EACH ROW EXECUTE FUNCTION log_change()""")
        cluster.retry_transaction(STATEMENT)
        rows = cluster.execute("SELECT host(address), query FROM audit_log")
        return rows == [("127.0.0.1", STATEMENT)], f"the audit log has {rows}"


run_reproducer(reproduce)
