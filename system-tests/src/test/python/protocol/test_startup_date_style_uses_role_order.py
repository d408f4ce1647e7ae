"""A startup parameter that names one component of DateStyle gets the other one as on one server.

Trigger: a role has the default `DateStyle = 'SQL, DMY'`, and the client sends `DateStyle=ISO`, as pgjdbc does. One server ignores
the default, and the cluster kept its field order, so '01/02/2027' was stored as another date.
Cause: a backend started with the role's defaults, and got the startup parameters afterwards. Of several assignments in one
startup message, only one was kept.
"""

import contextlib

import pytest

from support.imports import Source
from support.messages import MessageClient, encode_query

# psycopg2 assigns the format ISO itself unless the session has it.
OPTIONS = ["", "-cDateStyle=ISO", "-cDateStyle=ISO,YMD", "-cDateStyle=DMY -cDateStyle=ISO", "-cDateStyle=German -cDateStyle=ISO",
           "-cDateStyle=SQL,European -cDateStyle=US", "-cDateStyle=YMD -cDateStyle=German", "-cDateStyle=SQL"]
STATEMENTS = ["SHOW DateStyle", "SET DateStyle = 'Postgres, YMD'", "RESET DateStyle", "SHOW DateStyle"]


def read_styles(server, options):
    with contextlib.closing(MessageClient(server.connect(options=options))) as client:
        return [reply for sql in STATEMENTS for reply in client.exchange(encode_query(sql)) if reply[0] in "DE"]


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_startup_date_style_matches_one_server(cluster):
    with Source(cluster) as source:
        for default in ("DEFAULT", "'SQL, DMY'"):
            for server in (cluster, source):
                server.execute(f"ALTER ROLE CURRENT_USER SET DateStyle = {default}")
            actual, expected = ({options: read_styles(server, options) for options in OPTIONS} for server in (cluster, source))
            assert actual == expected
