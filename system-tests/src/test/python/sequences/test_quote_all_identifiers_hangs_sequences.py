"""pg_dump --quote-all-identifiers hangs, and that setting makes other sessions' nextval hang.

Trigger: no fault. (a) pg_dump --quote-all-identifiers of a database with a sequence. (b) One session runs SET
  quote_all_identifiers = on, inserts into a table with a serial column and disconnects. New sessions with default
  settings then insert too. The backend must not have called the agent before.
Expected: all complete.
Former cause: TransactionCalls.isCall recognizes a call by the notice's context text, "PL/pgSQL function
  lazyrep_internal.send_to_agent(". PL/pgSQL formats that signature once for each backend, under the settings of its
  first caller, so it has quotes. The agent passes the call on as an ordinary notice, and call_agent polls forever.
  SettingTracker.isAssignment and isReset match context text in the same way.
"""

import subprocess
import time

import pytest

from support.cluster import PASSWORD
from support.wire import WireConnection

TIMEOUT_SECONDS = 15


def run_inserts(port, session_count, first_statement):
    """Inserts in `session_count` concurrent sessions, and returns the outcome of the first that fails."""
    connections = [WireConnection(port, timeout_seconds=TIMEOUT_SECONDS) for _ in range(session_count)]
    try:
        for connection in connections:
            connection.run_query(first_statement)
        sql_states = [connection.run_query("INSERT INTO orders DEFAULT VALUES").sql_state
                      for connection in connections]
        return next(filter(None, sql_states), "completed")
    except TimeoutError:
        return "no reply"
    finally:
        for connection in connections:
            connection.close()
        time.sleep(1)


def run_dump(port, options):
    try:
        result = subprocess.run(
            ["pg_dump", *options, f"host=127.0.0.1 port={port} user=lazyrep dbname=lazyrep password={PASSWORD}"],
            capture_output=True, text=True, timeout=2 * TIMEOUT_SECONDS)
        return "completed" if result.returncode == 0 else result.stderr.strip()
    except subprocess.TimeoutExpired:
        return "no reply"


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_quote_all_identifiers_hangs_sequences(cluster):
    outcomes = {}
    cluster.execute("CREATE TABLE orders (id serial PRIMARY KEY)")
    # A new role replaces the pooled backends, as one idle minute does.
    cluster.execute("CREATE ROLE first_role")
    outcomes["pg_dump"] = run_dump(cluster.port, ["--quote-all-identifiers"])
    cluster.execute("CREATE ROLE second_role")
    setting = "quote_all_identifiers"
    outcomes["session with the setting"] = run_inserts(cluster.port, 1, f"SET {setting} = on")
    # Open transactions occupy every backend of the pool.
    outcomes["later sessions"] = run_inserts(cluster.port, 8, "BEGIN; SELECT count(*) FROM orders")
    assert all(outcome == "completed" for outcome in outcomes.values()), f"outcomes: {outcomes}"
