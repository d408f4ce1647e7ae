"""CREATE INDEX CONCURRENTLY never returns if its predicate takes an advisory lock.

Trigger: the predicate calls a function that calls pg_advisory_lock_shared. Nobody else holds the lock.
Expected: 0A000, as docs/sql.md says for such an index, or success.
Probable cause: the pending index is built before the check that refuses it, and no agent answers the lock call of the
  connection that builds it.
"""

import threading

import psycopg2

TIMEOUT_SECONDS = 45


def test_concurrent_index_lock_call_hangs(cluster):
    cluster.execute("CREATE TABLE seats (id int PRIMARY KEY); INSERT INTO seats VALUES (1)")
    cluster.execute("""CREATE FUNCTION lock_seat(id int) RETURNS boolean IMMUTABLE LANGUAGE plpgsql
        AS $$ BEGIN PERFORM pg_advisory_lock_shared(id); RETURN true; END $$""")
    outcomes = []

    def create_index():
        try:
            cluster.execute("CREATE INDEX CONCURRENTLY ON seats (id) WHERE lock_seat(5)")
            outcomes.append("success")
        except psycopg2.Error as error:
            outcomes.append(error.pgcode)

    thread = threading.Thread(target=create_index, daemon=True)
    thread.start()
    thread.join(TIMEOUT_SECONDS)
    outcome = outcomes[0] if outcomes else f"no answer in {TIMEOUT_SECONDS} s"
    assert outcome in ("success", "0A000"), f"{outcome}, expected 0A000 or success"
