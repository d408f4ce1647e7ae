"""After a cancel and ROLLBACK TO, a transaction continues without its advisory lock, and oversells.

Trigger: no fault. BEGIN; pg_advisory_xact_lock; SAVEPOINT; then the first query is cancelled, as by a driver's query
  timeout, and the client recovers with ROLLBACK TO, as pgjdbc's autosave and nested transactions of ORMs do. Any other
  transaction has committed since the SAVEPOINT.
Expected: the lock precedes the savepoint, so it is still held. An error of the ROLLBACK TO is also allowed.
Former cause: the cancel arrives while TransactionReplay replays the transaction, and its old attempt has ended.
  Pipeline.reportFailure finds that no savepoint can recover, and releases the transaction's locks. But
  BatchExecution.fail sets abortError only if needsReplay is set, so ROLLBACK TO starts another replay.
  TransactionReplay.onLockCall answers its lock calls from the history, and takes no lock.
"""

import collections
import random
import statistics
import time

from support.sql import execute
from support.wire import WireConnection

MAX_ROUND_COUNT = 300
MAX_DURATION_SECONDS = 60


def test_savepoint_revives_transaction_without_lock(cluster):
    counts = collections.Counter()
    rival = cluster.connect(dispatcher=2)
    execute(rival, "CREATE TABLE tickets (show_id int, buyer text, PRIMARY KEY (show_id, buyer));"
                   " CREATE TABLE visits (id int PRIMARY KEY)")
    buyer = WireConnection(cluster.port)
    latencies = collections.deque(maxlen=20)
    deadline = time.monotonic() + MAX_DURATION_SECONDS
    for show_id in range(MAX_ROUND_COUNT):
        if time.monotonic() > deadline or counts["oversold"] >= 5:
            break
        counts["rounds"] += 1
        count_query = f"SELECT count(*) FROM tickets WHERE show_id = {show_id}"
        start_time = time.monotonic()
        has_lock = not buyer.run_query(f"BEGIN; SELECT pg_advisory_xact_lock({show_id}); SAVEPOINT step").sql_state
        latencies.append(time.monotonic() - start_time)
        execute(rival, f"INSERT INTO visits VALUES ({show_id})")
        buyer.send_query(count_query)
        time.sleep(random.uniform(0, statistics.median(latencies)))
        buyer.send_cancel_request()
        counts["cancelled"] += buyer.read_reply().sql_state == "57014"
        time.sleep(0.02)
        is_free_for_buyer = (has_lock and not buyer.run_query("ROLLBACK TO step").sql_state
                             and buyer.run_query(count_query).rows == [("0",)])
        rival_has_lock = execute(rival, f"SELECT pg_try_advisory_lock({show_id})")[0][0]
        is_free_for_rival = rival_has_lock and execute(rival, count_query) == [(0,)]
        counts["two_holders"] += is_free_for_buyer and rival_has_lock
        if is_free_for_buyer:
            buyer.run_query(f"INSERT INTO tickets VALUES ({show_id}, 'buyer')")
        if buyer.run_query("COMMIT").is_closed:
            buyer = WireConnection(cluster.port)
        if is_free_for_rival:
            execute(rival, f"INSERT INTO tickets VALUES ({show_id}, 'rival')")
        execute(rival, "SELECT pg_advisory_unlock_all()")
        counts["oversold"] += execute(rival, count_query)[0][0] > 1
    assert counts["two_holders"] + counts["oversold"] == 0, f"shows with one ticket each: {dict(counts)}"
