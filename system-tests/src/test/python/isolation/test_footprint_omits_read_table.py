"""At READ COMMITTED, the lease has every table that a routine reads. Otherwise a home that lags gives it stale rows.

Triggers and former causes:
- `EXECUTE` of a variable named `function` or `procedure`. `CodeWords` took it for the clause of CREATE TRIGGER.
- A literal with \\' in a routine that sets `standard_conforming_strings = off`. `CodeWords` ended the literal there.
"""

import contextlib
import re

import pytest

from support.home import wait_for_lease_release
from support.nodes import fetch_page
from support.sql import execute

DEFINITIONS = {
    "execute_variable": """AS $$DECLARE function text := 'SELECT count(*) FROM holds'; hold_count int; BEGIN
        EXECUTE function INTO hold_count; RETURN hold_count; END$$""",
    "backslash_quote": r"""SET standard_conforming_strings = off AS $$DECLARE hold_count int; BEGIN
        RAISE DEBUG 'it\'s counting'; SELECT count(*) INTO hold_count FROM holds; RAISE DEBUG 'it\'s counted';
        RETURN hold_count; END$$""",
}


def list_leased_tables(cluster):
    metrics = "".join(fetch_page(cluster, replica_id, "/metrics") for replica_id in ("replica-1", "replica-2"))
    return set(re.findall(r'lazyrep_replica_leased_table\{[^}]*table="([^"]*)"', metrics))


@pytest.mark.cluster(replicas=2, dispatchers=1)
@pytest.mark.parametrize("name", DEFINITIONS)
def test_lease_has_the_table_that_a_routine_reads(shared_cluster, name):
    shared_cluster.retry_transaction(f"""
        CREATE TABLE seats (id int PRIMARY KEY, is_sold boolean); INSERT INTO seats VALUES (1, false);
        CREATE TABLE holds (seat_id int);
        CREATE FUNCTION count_holds() RETURNS int LANGUAGE plpgsql {DEFINITIONS[name]}""")
    wait_for_lease_release(shared_cluster)

    with contextlib.closing(shared_cluster.connect()) as seller:
        execute(seller, "BEGIN ISOLATION LEVEL READ COMMITTED")
        assert execute(seller, "UPDATE seats SET is_sold = true WHERE count_holds() = 0") == 1
        tables = list_leased_tables(shared_cluster)
        execute(seller, "ROLLBACK")

    assert tables & {"public.holds", "*"}, f"the lease lacks public.holds: {tables}"
