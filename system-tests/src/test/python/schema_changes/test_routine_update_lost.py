"""An update by a routine is lost if the routine then runs DDL while the outer statement writes the same row.

Trigger: (1) a function in RETURNING updates the row inside CREATE TABLE AS; (2) an AFTER trigger updates the row,
  creates a role and grants it a privilege.
Expected: the routine's update is stored, or the statement gets 0A000.
Former cause: the order of captured rows was checked only for a flush at DDL_START. Here the flush happens at DDL_END or
  at the AGENT_STATEMENT of the role, so the replaced image is not recorded. StepStreamer.precedesInterruptingDdl has
  the same condition.
"""

import pytest

from support.replicas import check_replicas
from support.sql import execute, execute_until_error


@pytest.mark.cluster(dispatchers=1)
def test_routine_update_lost(cluster):
    update = "UPDATE accounts SET login = 'fan' WHERE id = 1"
    function_body = f"CREATE TABLE report AS WITH u AS ({update} RETURNING id) TABLE u"
    trigger_ddl = "CREATE ROLE fan; GRANT USAGE ON SCHEMA public TO fan;"
    connection = cluster.connect()
    execute(connection, f"""
        CREATE TABLE accounts (id int PRIMARY KEY, state text, login text);
        INSERT INTO accounts VALUES (1, 'new', NULL), (2, 'new', NULL);
        CREATE FUNCTION assign_login() RETURNS int LANGUAGE plpgsql AS $$
            BEGIN {function_body}; RETURN 1; END $$;
        CREATE FUNCTION create_login() RETURNS trigger LANGUAGE plpgsql AS $$
            BEGIN UPDATE accounts SET login = 'fan' WHERE id = NEW.id; {trigger_ddl} RETURN NULL; END $$;
        CREATE TRIGGER create_login AFTER UPDATE OF state ON accounts
            FOR EACH ROW WHEN (NEW.id = 2) EXECUTE FUNCTION create_login()""")
    expected_rows = []
    for account_id, clause in (1, "RETURNING assign_login()"), (2, ""):
        error = execute_until_error(connection, f"UPDATE accounts SET state = 'active' WHERE id = {account_id} {clause}")
        if error and error.pgcode != "0A000":
            raise error
        expected_rows.append((account_id, "new", None) if error else (account_id, "active", "fan"))
    check_replicas(cluster, "SELECT * FROM accounts ORDER BY id", expected_rows)
