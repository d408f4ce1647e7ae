"""A plain PostgreSQL source, and `lazyrep import` processes."""

import contextlib
import glob
import os
import shutil
import subprocess

import psycopg2
import pytest

from support.cluster import LAUNCHER, Cluster
from support.indexes import CREATE_ZONE_PROBE, INSERT_ZONE_PROBE
from support.sql import execute
from support.waiting import wait_until

DATABASE = "tickets"
SEATS = """CREATE TABLE seats (id int PRIMARY KEY, fan text); INSERT INTO seats SELECT generate_series(1, 3);
    CREATE MATERIALIZED VIEW free_seats AS SELECT id FROM seats WHERE fan IS NULL;""" + CREATE_ZONE_PROBE + INSERT_ZONE_PROBE


def get_program_path(name):
    """Selects the installation as lazyrep does: the server on PATH, or else the newest package."""
    server_path = shutil.which("postgres") or max(glob.glob("/usr/lib/postgresql/??/bin/postgres"))
    directory = os.path.dirname(os.path.realpath(server_path))
    return f"{directory}/{name}"


class Source:
    """A PostgreSQL server with the database `tickets`, inside the work directory of `cluster`."""

    # That of a cluster, for the tests that compare the two. conftest.py changes it for the tests of imports.
    time_zone = "UTC"

    def __init__(self, cluster, settings=None, encoding="UTF8", name="source"):
        self.directory = f"{cluster.work_directory}/{name}"
        self.port = cluster.reserve_port()
        self.encoding = encoding
        self.settings = dict(port=self.port, listen_addresses="127.0.0.1", unix_socket_directories="",
                             wal_level="logical", shared_buffers="32MB", timezone=self.time_zone) | (settings or {})
        self.uri = f"postgresql://postgres@127.0.0.1:{self.port}/{DATABASE}"

    def __enter__(self):
        os.mkdir(self.directory, 0o700)
        if os.geteuid() == 0:
            shutil.chown(self.directory, "postgres")
        self.run_program("initdb", "--no-sync", "--auth=trust", "--username=postgres", "--locale=C",
                         f"--encoding={self.encoding}", self.directory)
        with open(f"{self.directory}/postgresql.conf", "a") as file:
            file.writelines(f"{key} = '{value}'\n" for key, value in self.settings.items())
        self.start_server()
        self.execute(f"CREATE DATABASE {DATABASE}", dbname="postgres")
        return self

    def __exit__(self, *_):
        with contextlib.suppress(subprocess.SubprocessError):
            self.stop_server()

    def run_program(self, name, *arguments):
        subprocess.run([get_program_path(name), *arguments], check=True, capture_output=True, cwd="/",
                       user="postgres" if os.geteuid() == 0 else None, timeout=120)

    def start_server(self):
        self.run_program("pg_ctl", "-D", self.directory, "-l", f"{self.directory}/server.log", "-w", "start")

    def stop_server(self, mode="immediate"):
        self.run_program("pg_ctl", "-D", self.directory, "-m", mode, "-w", "stop")

    def connect(self, **overrides):
        options = dict(host="127.0.0.1", port=self.port, user="postgres", dbname=DATABASE, connect_timeout=10)
        connection = psycopg2.connect(**options | overrides)
        connection.autocommit = True
        return connection

    def execute(self, sql, parameters=None, **connection_options):
        with contextlib.closing(self.connect(**connection_options)) as connection:
            return execute(connection, sql, parameters)

    def is_closed(self):
        """Returns whether the database has the CONNECTION LIMIT 0 of a cutover."""
        return self.execute("SELECT datconnlimit = 0 FROM pg_database WHERE datname = %s", [DATABASE],
                            dbname="postgres")[0][0]


class ImportProcess:
    """Runs `lazyrep import OPTIONS` in the background, and kills it on exit."""

    process_count = 0

    def __init__(self, cluster, source, *options, environment=None):
        ImportProcess.process_count += 1
        self.source = source
        cluster.may_have_zone_probe = True
        self.log_path = f"{cluster.work_directory}/import-{ImportProcess.process_count}.log"
        with open(self.log_path, "w") as log:
            self.process = subprocess.Popen(
                [LAUNCHER, "import", "--dir", cluster.directory, "--from", source.uri,
                 "--work-directory", cluster.work_directory, *options],
                env=cluster.environment | (environment or {}), stdin=subprocess.DEVNULL, stdout=log,
                stderr=subprocess.STDOUT)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()

    def read_output(self):
        with open(self.log_path, errors="replace") as log:
            return log.read()

    def wait_for_output(self, text, timeout_seconds=150):
        wait_until(lambda: text in self.read_output() or self.process.poll() is not None, timeout_seconds, 0.005)
        if text not in self.read_output():
            raise RuntimeError(f"import did not print {text!r}: {self.read_output()}")

    def wait_until_following(self):
        self.wait_for_output("Following the changes")
        if self.source.execute("SELECT FROM pg_class WHERE relname = 'zone_probe'"):
            self.source.execute(INSERT_ZONE_PROBE)

    def wait_for_exit(self, timeout_seconds=180):
        return self.process.wait(timeout_seconds)


def run_import(cluster, source, *options, environment=None):
    """Returns the exit code and the output of `lazyrep import OPTIONS`."""
    with ImportProcess(cluster, source, *options, environment=environment) as command:
        return command.wait_for_exit(), command.read_output()


def compare_after_cutover(schema_sql, change_sql, query):
    """Runs `change_sql` in the source while the import follows it. Asserts that `query` then has equal results."""
    with Cluster(replicas=1, dispatchers=1) as cluster, Source(cluster) as source:
        source.execute(SEATS + schema_sql)
        with ImportProcess(cluster, source, "--online", "--cutover-timeout=30") as importer:
            importer.wait_until_following()
            source.execute(change_sql)
            exit_code, output = run_import(cluster, source, "--cutover", "--cutover-timeout=30")
            if exit_code != 0:
                pytest.fail(f"the cutover exited with {exit_code}: {output}; the import's exit code is "
                            f"{importer.process.poll()}: {importer.read_output()[-400:]}")
            importer.wait_for_exit()
        expected, actual = source.execute(query), cluster.execute(query)
        assert actual == expected, f"the source has {expected}, and the cluster {actual}"
