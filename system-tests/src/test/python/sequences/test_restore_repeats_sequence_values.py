"""After a restore to the version before a DROP, sequences start again and repeat their values.

Trigger: the documented recovery from a mistaken DROP (`backup`, then `restore --version`), if more than 1,024 sequences
  were dropped or restarted from that DROP until the backup. Here it is one DROP SCHEMA with a ticket sequence for each
  of 1,100 events. On the PostgreSQL engine, one DROP TABLE and later drops of 1,200 unrelated serial columns have the
  same result. There is no fault.
Expected: each restored sequence continues after the ticket numbers in the restored table.
Former cause: `CounterTable.dropCounters` (certifier, state/CounterTable.java) keeps only the last 1,024 dropped
  counters, and `BackupWriter.appendLog` copies the counters as they are at the end of the backup.
  `ClusterSeeder.seedCluster` seeds only those, although the staging engine has the committed position of every
  sequence. `CounterTable.readPosition` starts a missing counter at its origin without an error.
"""

import contextlib

import pytest

from support.cluster import Cluster
from support.sql import execute

BATCH_SIZE = 100


def test_restore_repeats_sequence_values():
    event_ids = range(1100)
    batches = [event_ids[index:index + BATCH_SIZE] for index in range(0, len(event_ids), BATCH_SIZE)]
    sales = ["INSERT INTO shop.tickets VALUES "
             + ", ".join(f"({event_id}, nextval('shop.ticket_{event_id}'))" for event_id in batch)
             for batch in batches]
    with Cluster(engine="embedded", dispatchers=1) as source:
        with contextlib.closing(source.connect()) as connection:
            execute(connection, "CREATE SCHEMA shop; CREATE TABLE shop.tickets (event_id int, ticket_number bigint)")
            for batch in batches:
                execute(connection, ";".join(f"CREATE SEQUENCE shop.ticket_{event_id}" for event_id in batch))
            for statement in sales:
                execute(connection, statement)
            version = source.get_committed_version()
            execute(connection, "DROP SCHEMA shop CASCADE")
        source.run_command("verify")
        backup_directory = f"{source.work_directory}/backup"
        source.run_command("backup", "--to", backup_directory)
        source.run_command("cluster", "down")
        with Cluster(engine="embedded", replicas=1, dispatchers=1) as target:
            target.run_command("restore", "--from", backup_directory, f"--version={version}",
                               f"--work-directory={target.work_directory}")
            for statement in sales:
                target.execute(statement)
            duplicates = target.execute("SELECT event_id, ticket_number FROM shop.tickets"
                                        " GROUP BY event_id, ticket_number HAVING count(*) > 1")
    if duplicates:
        pytest.fail(f"{len(duplicates)} of {len(event_ids)} restored sequences repeated a value,"
                    f" such as (event_id, ticket_number) = {duplicates[0]}")
