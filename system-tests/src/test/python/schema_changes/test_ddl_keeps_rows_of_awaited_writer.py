"""Every kind of DDL keeps the insertion, update and deletion of a writer that commits after the migration's snapshot.

The migration waits behind the open writer, or has taken its snapshot before the writer's commit. It is repeated after 40001.
The seed assigns that schedule, the isolation levels and the kind of table.
"""

import concurrent.futures
import contextlib
import random

import pytest

from support.sql import execute, execute_all, retry_transaction, try_execute_all

SCHEMA = """
    DROP TABLE IF EXISTS seat_rows, new_rows, old_rows, all_rows CASCADE;
    CREATE TABLE seat_rows (id int PRIMARY KEY, holder text, price int DEFAULT 1, kind oid DEFAULT 1259) {partitioning};
    CREATE VIEW seats AS SELECT id, holder FROM seat_rows;
    INSERT INTO seats VALUES (1), (2)"""
PARTITIONING = "PARTITION BY RANGE (id); CREATE TABLE first_rows PARTITION OF seat_rows FOR VALUES FROM (0) TO (100)"
SHARED_SCHEMA = """CREATE TABLE prices (price int PRIMARY KEY); INSERT INTO prices VALUES (1);
    CREATE DOMAIN fee AS int CHECK (VALUE >= 0)"""
SALE = ["UPDATE seats SET holder = 'A' WHERE id = 1", "DELETE FROM seats WHERE id = 2", "INSERT INTO seats VALUES (3, 'B')"]
EXPECTED_ROWS = [(1, "A"), (3, "B")]
NEW_TABLE = "CREATE TABLE new_rows (LIKE seat_rows)"
COPY_ROWS = "INSERT INTO new_rows TABLE seat_rows"
SWITCH_VIEW = "CREATE OR REPLACE VIEW seats AS SELECT id, holder FROM new_rows"
MIGRATIONS = [[f"ALTER TABLE seat_rows {action}"] for action in [
    "ADD note text",
    "ADD added timestamptz DEFAULT now()",
    "ADD added timestamptz DEFAULT now() CHECK (added > '2000-01-01')",
    "ADD extra int DEFAULT 0 CHECK (extra >= 0), ALTER price SET DEFAULT 0",
    "ADD extra int DEFAULT sign(extract(year FROM now())) REFERENCES prices",
    "ADD extra fee DEFAULT extract(year FROM now())",
    "ADD search tsquery DEFAULT 'a & b'",
    "ADD rank float8 DEFAULT random()",
    "ADD number serial",
    "ADD doubled int GENERATED ALWAYS AS (price * 2) STORED",
    "ALTER price TYPE bigint",
    "ALTER price TYPE text USING price || random()::text",
    "ALTER kind TYPE regclass",
    "ALTER price SET NOT NULL, ADD CHECK (price > 0)",
    "ADD UNIQUE (id, holder)",
    "ADD FOREIGN KEY (price) REFERENCES prices",
    "DROP price",
    "RENAME TO old_rows",
    "ENABLE ROW LEVEL SECURITY"]] + [
    ["CREATE INDEX ON seat_rows (holder)"],
    ["CREATE TRIGGER skip BEFORE UPDATE ON seat_rows FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()"],
    ["ALTER TABLE seat_rows ADD extra int", "UPDATE seat_rows SET extra = price"],
    ["CREATE TABLE all_rows (LIKE seat_rows) PARTITION BY RANGE (id)", "ALTER TABLE all_rows ATTACH PARTITION seat_rows DEFAULT"],
    [NEW_TABLE, COPY_ROWS, "TRUNCATE seat_rows", "INSERT INTO seat_rows TABLE new_rows"],
    ["CREATE TABLE new_rows AS TABLE seat_rows", "DROP TABLE seat_rows CASCADE", SWITCH_VIEW],
    [NEW_TABLE, SWITCH_VIEW, COPY_ROWS],
    [NEW_TABLE, "DROP VIEW seats", COPY_ROWS, SWITCH_VIEW],
    [NEW_TABLE, "ALTER VIEW seats RENAME TO old_seats", SWITCH_VIEW, COPY_ROWS]]
# The result must not depend on whether the migration has reached its lock by then.
WAIT_SECONDS = 0.3


def run_migration(cluster, migration, writer_level, has_old_snapshot):
    """Returns the SQLSTATE of the migration's first attempt, or None."""
    with contextlib.closing(cluster.connect()) as migrator, contextlib.closing(cluster.connect()) as writer, \
            concurrent.futures.ThreadPoolExecutor(1) as executor:
        execute_all(writer, f"BEGIN ISOLATION LEVEL {writer_level}", *SALE)
        if has_old_snapshot:
            execute_all(migrator, "BEGIN", "SELECT now()")
            execute(writer, "COMMIT")
            sqlstate = try_execute_all(migrator, *migration, "COMMIT")
        else:
            statements = migration if len(migration) == 1 else ["BEGIN", *migration, "COMMIT"]
            attempt = executor.submit(try_execute_all, migrator, *statements)
            concurrent.futures.wait([attempt], timeout=WAIT_SECONDS)
            if writer_sqlstate := try_execute_all(writer, "COMMIT"):
                # A writer on another replica can lose its locks to the migration.
                assert writer_sqlstate == "40001"
                attempt.result()
                retry_transaction(writer, "; ".join(SALE))
            sqlstate = attempt.result()
        if sqlstate == "40001":
            retry_transaction(migrator, "; ".join(migration))
        return sqlstate


@pytest.mark.cluster(dispatchers=1)
@pytest.mark.parametrize("has_old_snapshot", [False, True])
def test_migration_keeps_rows_of_writer(cluster, has_old_snapshot):
    cluster.retry_transaction(SHARED_SCHEMA)
    generator = random.Random(has_old_snapshot)
    failures = []
    for migration in MIGRATIONS:
        partitioning = generator.choice(["", "", PARTITIONING])
        writer_level = generator.choice(["REPEATABLE READ", "READ COMMITTED"])
        cluster.retry_transaction(SCHEMA.format(partitioning=partitioning))
        sqlstate = run_migration(cluster, migration, writer_level, has_old_snapshot)
        rows = [cluster.retry_transaction("TABLE seats ORDER BY id", replica=replica) for replica in (1, 2)]
        if rows != [EXPECTED_ROWS] * 2 or sqlstate not in (None, "40001"):
            failures.append(f"{rows=}, {sqlstate=}, {migration=}, {writer_level=}, is_partitioned={bool(partitioning)}")
    assert not failures, "\n".join(failures)
