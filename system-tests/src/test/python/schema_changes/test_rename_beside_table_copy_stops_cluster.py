"""Two concurrent migrations of a parent table and its child both commit, and stop every replica.

Trigger: ALTER TABLE events ADD COLUMN ... DEFAULT gen_random_uuid() races with ALTER TABLE tickets RENAME, where
  tickets references events. There is no fault.
Expected: both commit and are applied, or one gets 40001.
Former cause: on_ddl_end (ddl-capture.sql) logs mark_foreign_key_valid('public.tickets', ...) for a copied table. The
  referencing table is not locked, and SchemaFootprint.find reads names only from Step.Ddl, not from
  Step.AgentStatement, so a rename between the trial and the certification is no conflict.
"""

import concurrent.futures
import random
import time

from support.replicas import check_replicas
from support.sql import execute_until_error

DURATION_SECONDS = 60


def test_rename_beside_table_copy_stops_cluster(cluster):
    with concurrent.futures.ThreadPoolExecutor() as executor:
        first, second = [cluster.connect(dispatcher=number, replica=number) for number in (1, 2)]
        deadline = time.monotonic() + DURATION_SECONDS
        round_count = 0
        while time.monotonic() < deadline:
            round_count += 1
            events, tickets = f"events_{round_count}", f"tickets_{round_count}"
            cluster.execute(f"""
                CREATE TABLE {events} (id int PRIMARY KEY);
                CREATE TABLE {tickets} (event_id int REFERENCES {events});
                INSERT INTO {events} VALUES (1)""")
            cluster.execute(f"SELECT id FROM {events}", replica=2)
            addition = executor.submit(
                execute_until_error, second, f"ALTER TABLE {events} ADD token uuid DEFAULT gen_random_uuid()")
            time.sleep(random.uniform(0, random.choice([0.02, 0.1])))
            errors = [execute_until_error(first, f"ALTER TABLE {tickets} RENAME TO bookings_{round_count}"), addition.result()]
            print(f"round {round_count}, errors {errors}")
            check_replicas(cluster, f"SELECT id FROM {events}", [(1,)])
