"""A deletion that a trigger skips loses its row lock's conflict if the trigger's branch on TG_OP is inside another IF.

Trigger: a BEFORE trigger has `IF ... THEN IF TG_OP = 'DELETE' THEN RETURN OLD; END IF; END IF; RETURN NEW`. Seller A, at READ
COMMITTED, locks the show with a deletion that this skips, and sells the last ticket. Seller B, with an older snapshot, locks
the show, counts, inserts and updates the show.
Effect: both commit. B gets 40001 if the trigger skips the same deletion without that branch.
Cause: `keeps_every_row` ignores all text after the branch, although the branch is conditional, so A records no lock marker.
"""

import contextlib

import pytest

from support.known_issues import known_issue
from support.sql import execute_all, try_execute_all

SCHEMA = """CREATE TABLE tickets (fan text); CREATE TABLE shows (id int PRIMARY KEY, sold int); INSERT INTO shows VALUES (1, 0);
    CREATE FUNCTION keep_show() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN IF OLD.sold < 0 THEN %s END IF; RETURN NEW; END$$;
    CREATE TRIGGER keep_show BEFORE DELETE OR UPDATE ON shows FOR EACH ROW EXECUTE FUNCTION keep_show()"""
SELL_TICKET = "INSERT INTO tickets SELECT '%s' WHERE NOT EXISTS (TABLE tickets)"
pytestmark = pytest.mark.cluster(dispatchers=1)


def check_two_sales(cluster, branch):
    cluster.retry_transaction(SCHEMA % branch)
    with contextlib.closing(cluster.connect()) as first, contextlib.closing(cluster.connect()) as second:
        execute_all(second, "BEGIN", "SELECT now()")
        execute_all(first, "BEGIN ISOLATION LEVEL READ COMMITTED", "DELETE FROM shows WHERE id = 1", SELL_TICKET % "A", "COMMIT")
        try_execute_all(second, "SELECT FROM shows WHERE id = 1 FOR UPDATE", SELL_TICKET % "B", "UPDATE shows SET sold = 1",
                        "COMMIT")
    fans = cluster.retry_transaction("SELECT fan FROM tickets ORDER BY fan")
    assert fans == [("A",)], f"holders of the only ticket: {fans}"


@known_issue("holders of the only ticket")
def test_last_ticket_is_sold_once(cluster):
    check_two_sales(cluster, "IF TG_OP = 'DELETE' THEN RETURN OLD; END IF;")


def test_control_without_nested_branch(cluster):
    check_two_sales(cluster, "RETURN OLD;")
