"""A session with an advisory lock gets 08007 without a transaction id, and cannot resolve its commit.

Trigger: a session holds a session-level advisory lock, as migration tools and job runners do, and the certifiers lose
  their quorum while its commit is submitted.
Expected: 08007 whose detail has an id for lazyrep.transaction_status, or a definite and true result.
Former cause: LockCheckingSocket.endSession (dispatcher/session/LockCheckingSocket.java) discards the delayed answer,
  which has the id, and builds an 08007 from a counter of commits alone. A revocation of the lock during a commit, after
  a pause or partition of the dispatcher, takes the same path.
"""

import re

from support.cluster import Cluster
from support.processes import pause_processes
from support.wire import WireConnection


def test_lock_holder_08007_without_id():
    with Cluster(certifiers=3) as cluster:
        cluster.execute("CREATE TABLE payments (id int PRIMARY KEY)")
        followers = [node["pid"] for node in cluster.get_status()["nodes"]
                     if node["role"] == "certifier" and not node["leader"]]
        connection = WireConnection(cluster.port)
        connection.execute("SELECT pg_advisory_lock(1)")
        connection.execute("BEGIN; INSERT INTO payments VALUES (1)")
        with pause_processes(followers):
            reply = connection.run_query("COMMIT")
    if reply.sql_state != "08007":
        return
    has_id = re.search(r"([0-9a-f]+-){3}[0-9a-f]{16}", reply.detail) is not None
    assert has_id, f"COMMIT got 08007 with message {reply.message!r} and detail {reply.detail!r}"
