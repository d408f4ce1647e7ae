"""Replicas work past 2^31 transaction ids, across the wraparound at 2^32, and when ids equal those of frozen rows.

pg_resetwal advances the counters of transactions and multixacts in steps below 2^31, and autovacuum freezes every
database after each step. That is the state of a server after weeks of commits.
"""

import contextlib
import io
import os
import subprocess

import pytest

from support.backups import FREQUENT_BACKUP_SETTINGS, truncate_log
from support.home import find_home
from support.nodes import delete_data, get_data_directory
from support.replicas import check_replicas, execute_on_server
from support.sql import execute, execute_all, try_execute_all
from support.waiting import wait_for_result

REPLICA_IDS = ["replica-1", "replica-2"]
LEVELS = ["READ COMMITTED", "REPEATABLE READ"]
WRAPAROUND = 1 << 32
# The commits of `run_workload` use more ids than this on each replica.
IDS_BEFORE_WRAPAROUND = 20
# The rows of the table `marker` get ids above this, and the workloads stay below it after the wraparound.
MARKER_ID = 20_000
COPIED_ROW_COUNT = 5000

SCHEMA = """
    CREATE ROLE app;
    CREATE TABLE seats (id int PRIMARY KEY, price int CHECK (price > 0));
    CREATE TABLE orders (id int PRIMARY KEY, total int);
    CREATE TABLE fans (id serial PRIMARY KEY, visit_count int NOT NULL DEFAULT 0);
    CREATE FUNCTION count_visit() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN NEW.visit_count := NEW.visit_count + 1; RETURN NEW; END $$;
    CREATE TRIGGER count_visit BEFORE UPDATE ON fans FOR EACH ROW EXECUTE FUNCTION count_visit();
    CREATE FUNCTION raise_price() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
        SET LOCAL lock_timeout = '1min';
        PERFORM FROM seats WHERE id = 1 FOR UPDATE;
        UPDATE seats SET price = price + 1 WHERE id = 1; END $$;
    INSERT INTO seats VALUES (1, 1), (2, 1); INSERT INTO orders VALUES (1, 10); INSERT INTO fans DEFAULT VALUES"""
STATEMENTS = [
    "SELECT raise_price()",
    "UPDATE fans SET id = id WHERE id = 1",
    "CREATE TABLE notes_{name} (id int PRIMARY KEY, seat_id int REFERENCES seats); "
    "SAVEPOINT first; INSERT INTO notes_{name} VALUES (1, 2); CREATE INDEX ON notes_{name} (seat_id)",
    "ALTER TABLE orders ADD time_{name} timestamptz DEFAULT now()",
    "CREATE ROLE role_{name} IN ROLE app; GRANT SELECT ON fans TO role_{name}",
    "CREATE VIEW view_{name} AS SELECT 'notes_{name}'::regclass::text AS name"]
# Each subtransaction gets an id, which counts as in progress until the transaction ends.
CONSUME_IDS = """DO $$ BEGIN FOR i IN 1..{} LOOP
    BEGIN INSERT INTO lazyrep_internal.sealed_transactions VALUES (NULL);
    EXCEPTION WHEN division_by_zero THEN NULL; END;
    END LOOP; END $$"""


def query_server(cluster, replica_id, sql):
    [(value,)] = execute_on_server(cluster, replica_id, sql)
    return value


def get_next_id(cluster, replica_id):
    return query_server(cluster, replica_id, "SELECT txid_snapshot_xmax(txid_current_snapshot())")


def consume_ids(cluster, replica_id, id_count):
    assert id_count > 0
    execute_on_server(cluster, replica_id, f"SET TRANSACTION READ WRITE; {CONSUME_IDS.format(id_count)}; ROLLBACK")


def advance_ids(cluster, next_id, next_multixact):
    """Restarts the replicas with these 32-bit counters, and waits until all older rows are frozen."""
    bin_directory = query_server(cluster, "replica-1", "SELECT setting FROM pg_config WHERE name = 'BINDIR'")
    for replica, replica_id in enumerate(REPLICA_IDS, 1):
        cluster.wait_for_replica(replica)
    for replica_id in REPLICA_IDS:
        cluster.run_command("cluster", "stop-node", replica_id)
        data_directory = os.path.realpath(f"{get_data_directory(cluster, replica_id)}/engine/data")
        owner = dict(user=os.stat(data_directory).st_uid, cwd=data_directory, check=True)
        # pg_resetwal resolves its absolute path, and the node's directory is private.
        os.chown(get_data_directory(cluster, replica_id), owner["user"], -1)
        subprocess.run(["truncate", "--size=256K", f"pg_xact/{next_id >> 20:04X}",
                        f"pg_multixact/offsets/{next_multixact >> 16:04X}"], **owner)
        subprocess.run([f"{bin_directory}/pg_resetwal", "-x", str(next_id), "-m", f"{next_multixact},{next_multixact}",
                        "."], **owner)
        cluster.run_command("cluster", "start-node", replica_id)
    for replica, replica_id in enumerate(REPLICA_IDS, 1):
        cluster.wait_for_replica(replica)
        wait_for_result(lambda: query_server(
            cluster, replica_id,
            "SELECT max(greatest(age(datfrozenxid), mxid_age(datminmxid))) < 2e8 FROM pg_database"),
            f"autovacuum to freeze the databases of {replica_id}")


def check_row_lock_conflict(cluster):
    """The holder's lock is in a subtransaction and a multixact, and must reach its writeset."""
    home = find_home(cluster)
    with contextlib.closing(cluster.connect(replica=home)) as holder, \
            contextlib.closing(cluster.connect(replica=home)) as writer:
        # The server lets the writer pass a lock that has ended, and the time prevents a replay.
        execute(writer, "BEGIN; SELECT now(), count(*) FROM seats")
        execute_all(holder, "BEGIN", "INSERT INTO fans DEFAULT VALUES",
                    "SELECT FROM seats s, fans WHERE s.id = 2 FOR KEY SHARE OF s",
                    "SAVEPOINT first", "SELECT FROM seats s, fans WHERE s.id = 2 FOR UPDATE OF s")
        holder_sqlstate = try_execute_all(holder, "COMMIT")
        execute(writer, "UPDATE seats SET price = price WHERE id = 2")
        sqlstates = [try_execute_all(writer, "COMMIT"), holder_sqlstate]
    assert sqlstates == ["40001", None], f"the commits of the writer and the lock holder gave {sqlstates}"


def run_workload(cluster, stage_number):
    def get_index_files():
        return [query_server(cluster, replica_id, "SELECT pg_relation_filenode('public.orders_pkey')")
                for replica_id in REPLICA_IDS]

    index_files = get_index_files()
    for level_index, level in enumerate(LEVELS):
        for statement in STATEMENTS:
            cluster.retry_transaction(
                f"BEGIN ISOLATION LEVEL {level}; {statement.format(name=f'{stage_number}_{level_index}')}; COMMIT")
    first_id = stage_number * COPIED_ROW_COUNT
    with contextlib.closing(cluster.connect()) as connection, connection.cursor() as cursor:
        cursor.copy_expert("COPY orders (id) FROM STDIN",
                           io.StringIO("".join(f"{first_id + index}\n" for index in range(COPIED_ROW_COUNT))))
    check_row_lock_conflict(cluster)
    run_count = stage_number * len(LEVELS)
    check_replicas(cluster, "SELECT price, visit_count, (SELECT count(*) FROM orders) FROM seats JOIN fans USING (id) "
                   "WHERE id = 1", [(1 + run_count, run_count, 1 + stage_number * COPIED_ROW_COUNT)])
    assert get_index_files() == index_files, "ADD COLUMN has rebuilt an older index"
    cluster.run_command("verify", "--no-rebuild")


def check_frozen_rows_are_foreign(cluster):
    """The ids of one transaction cover those of the marker's rows."""
    for replica_id, level in zip(REPLICA_IDS, LEVELS):
        [(has_current_id, is_own)] = execute_on_server(cluster, replica_id, f"""
            SET TRANSACTION ISOLATION LEVEL {level}, READ WRITE; {CONSUME_IDS.format(2 * MARKER_ID)};
            SELECT bool_or(txid_status({WRAPAROUND} + xmin::text::bigint) = 'in progress'),
                bool_or(lazyrep_internal.is_own_row(tableoid, ctid, xmin))
            FROM public.marker""")
        assert has_current_id, "no id of the transaction equals the xmin of a frozen row"
        assert not is_own, "a frozen row counts as written by the transaction"


@pytest.mark.cluster(dispatchers=1, settings=FREQUENT_BACKUP_SETTINGS)
def test_transaction_id_wraparound(cluster):
    cluster.retry_transaction(SCHEMA)
    for replica_id in REPLICA_IDS:
        consume_ids(cluster, replica_id, MARKER_ID)
    cluster.retry_transaction("CREATE TABLE marker (id int PRIMARY KEY)")
    for row_id in range(10):
        cluster.retry_transaction("INSERT INTO marker VALUES (%s)", (row_id,))

    advance_ids(cluster, 1_500_000_000, 1_500_000_000)
    advance_ids(cluster, 3_000_000_000, 3_000_000_000)
    run_workload(cluster, 1)

    advance_ids(cluster, WRAPAROUND - 10_000, WRAPAROUND - 1)
    for replica_id in REPLICA_IDS:
        consume_ids(cluster, replica_id, WRAPAROUND - IDS_BEFORE_WRAPAROUND - get_next_id(cluster, replica_id))
    run_workload(cluster, 2)
    assert all(get_next_id(cluster, replica_id) > WRAPAROUND for replica_id in REPLICA_IDS)

    # Without the start of the log, the rebuild copies a server with its counters.
    assert truncate_log(cluster)
    cluster.run_command("cluster", "stop-node", "replica-2")
    delete_data(cluster, "replica-2")
    cluster.run_command("cluster", "start-node", "replica-2")
    cluster.wait_for_replica(2)
    assert get_next_id(cluster, "replica-2") > WRAPAROUND
    run_workload(cluster, 3)
    check_frozen_rows_are_foreign(cluster)
