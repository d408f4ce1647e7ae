"""The recipe for PgBouncer in docs/operations.md admits the roles that a dispatcher admits, and hides the verifiers."""

import contextlib
import os
import pathlib
import re
import shutil
import subprocess

import psycopg2
import pytest

from support.cluster import PASSWORD
from support.sql import find_login_error, try_execute
from support.waiting import wait_for_result

MANUAL_PATH = pathlib.Path(__file__).resolve().parents[5] / "docs/operations.md"


@contextlib.contextmanager
def run_pgbouncer(cluster, settings):
    """Yields its port."""
    directory, port = pathlib.Path(cluster.work_directory), cluster.reserve_port()
    (directory / "users").write_text(f'"pooler" "{PASSWORD}"\n')
    (directory / "pgbouncer.ini").write_text(
        f"[databases]\nlazyrep = host=127.0.0.1 port={cluster.port}\n[pgbouncer]\nlisten_addr = 127.0.0.1\n"
        f"listen_port = {port}\nunix_socket_dir =\npool_mode = transaction\nauth_file = {directory}/users\n{settings}")
    process = subprocess.Popen([shutil.which("pgbouncer") or "/usr/sbin/pgbouncer", directory / "pgbouncer.ini"],
                               user="postgres" if os.geteuid() == 0 else None)
    try:
        yield port
    finally:
        process.kill()
        process.wait()


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_pgbouncer_auth_query(cluster):
    sql, settings = re.search(r"### PgBouncer.*?```sql\n(.*?)```.*?```ini\n(.*?)```", MANUAL_PATH.read_text(), re.S).groups()
    cluster.retry_transaction(sql.replace("…", PASSWORD))
    cluster.execute(f"CREATE ROLE fan LOGIN PASSWORD '{PASSWORD}';"
                    f" CREATE ROLE expired LOGIN PASSWORD '{PASSWORD}' VALID UNTIL '2000-01-01'")
    with run_pgbouncer(cluster, settings) as port:
        wait_for_result(lambda: find_login_error(cluster, port=port, user="fan") is None, "a login through PgBouncer")

        assert cluster.execute("SELECT session_user", port=port, user="fan") == [("fan",)]
        for user, password in ("fan", "wrong"), ("expired", PASSWORD), ("lazyrep_agent", PASSWORD):
            with pytest.raises(psycopg2.OperationalError, match="authentication failed|no such user"):
                cluster.connect(port=port, user=user, password=password)
    with contextlib.closing(cluster.connect(user="fan")) as connection:
        for source in "lazyrep_internal.get_verifier('fan')", "pooler.get_verifier('fan')", "lazyrep_internal.login_roles":
            assert try_execute(connection, f"SELECT * FROM {source}")[1] == "42501", source
