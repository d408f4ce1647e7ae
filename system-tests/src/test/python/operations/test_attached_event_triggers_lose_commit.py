"""An attached replica serves with event_triggers = off, and discards acknowledged DDL.

It needs PostgreSQL 17 or later: set LAZYREP_POSTGRES_BIN to its directory unless that is the default version.
Trigger: event_triggers = off in the configuration file of an attached server. A client adds a CHECK and revokes a
  privilege on that replica. There is no fault.
Expected: the replica refuses the setting, or the commit is on every replica.
Former cause: ServerConfiguration.ASSUMED_DEFAULTS lacks event_triggers. No DDL is captured, and the test for uncaptured
  DDL (hasHiddenDdl) compares only the names of objects.
"""

import os

from support.attached_server import attach_server
from support.cluster import Cluster

QUERY = """SELECT count(*), has_table_privilege('public', 'stock', 'SELECT')
           FROM pg_constraint WHERE conrelid = 'stock'::regclass AND contype = 'c'"""


def test_attached_event_triggers_lose_commit():
    bin_directory = os.environ.get("LAZYREP_POSTGRES_BIN")
    settings = {"postgres.bin_directory": bin_directory} if bin_directory else {}
    with Cluster(dispatchers=1, settings=settings) as cluster:
        [(server_version,)] = cluster.execute("SELECT current_setting('server_version_num')::int")
        if server_version < 170000:
            raise RuntimeError(f"server_version_num is {server_version}, expected at least 170000")
        with attach_server(cluster, {"event_triggers": "off"}) as refusal:
            if refusal:
                return
            cluster.execute("CREATE TABLE stock (id int PRIMARY KEY, remaining int); GRANT SELECT ON stock TO PUBLIC",
                            replica=2)
            cluster.execute("ALTER TABLE stock ADD CHECK (remaining >= 0)", replica=1)
            cluster.execute("REVOKE SELECT ON stock FROM PUBLIC", replica=1)
            states = [cluster.execute(QUERY, replica=replica)[0] for replica in (1, 2)]
            assert states == [(1, False)] * 2, (
                f"(CHECK count, PUBLIC has SELECT) by replica is {states} after both"
                " commands were acknowledged, expected (1, False)")
