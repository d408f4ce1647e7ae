"""A deferred trigger sees a table as empty that is empty at no version, and its transaction commits.

One server at REPEATABLE READ has the same anomaly.
Trigger: another transaction reloads the table with TRUNCATE and INSERT before the COMMIT. The deferred trigger reads it
  with SELECT INTO STRICT, and handles no_data_found. No fault.
Expected: COMMIT gets the trigger's 23514, or 40001.
Former cause: SnapshotCheck covers only the statements of the current run, and the deferred triggers that
  TransactionFinisher runs are not among them. Certification usually hides that through the weak table lock, which the
  exception handler has released here.
"""

import contextlib

import pytest

from support.sql import execute, try_execute


@pytest.mark.cluster(dispatchers=1)
def test_deferred_trigger_reads_truncated_table(shared_cluster):
    shared_cluster.execute("""
        CREATE TABLE bans (fan_id int PRIMARY KEY, reason text);
        CREATE TABLE tickets (id int PRIMARY KEY, fan_id int);
        INSERT INTO bans VALUES (7, 'fraud');
        CREATE FUNCTION check_ban() RETURNS trigger LANGUAGE plpgsql AS $$
        DECLARE
            ban_reason text;
        BEGIN
            SELECT reason INTO STRICT ban_reason FROM bans WHERE fan_id = NEW.fan_id;
            RAISE check_violation USING MESSAGE = ban_reason;
        EXCEPTION WHEN no_data_found THEN
            RETURN NULL;
        END $$;
        CREATE CONSTRAINT TRIGGER ban_check AFTER INSERT ON tickets INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION check_ban()""")
    with contextlib.closing(shared_cluster.connect()) as buyer:
        execute(buyer, "BEGIN")
        execute(buyer, "INSERT INTO tickets VALUES (1, 7)")
        shared_cluster.execute("TRUNCATE bans; INSERT INTO bans VALUES (7, 'fraud')")
        for replica in (1, 2):
            shared_cluster.execute("SELECT count(*) FROM bans", replica=replica)
        _, sql_state = try_execute(buyer, "COMMIT")
    tickets = shared_cluster.execute("SELECT id, fan_id FROM tickets")
    assert sql_state in ("23514", "40001") and not tickets, (
        f"COMMIT gave {sql_state or 'success'}; tickets of the banned fan: {tickets}")
