"""Consumers of a change stream: a `pgoutput` client, and a subscription of a plain server."""

import io
import os
import select
import subprocess
import time

import psycopg2
import psycopg2.extras

from support.cluster import PASSWORD
from support.imports import Source, get_program_path
from support.waiting import CONDITION_TIMEOUT_SECONDS, wait_for_result

FIRST_USER_OID = 16384


def parse_lsn(text):
    high, low = text.split("/")
    return int(high, 16) << 32 | int(low, 16)


def get_end_lsn(server):
    return parse_lsn(server.execute("SELECT pg_current_wal_lsn()")[0][0])


def publish_all_tables(cluster, schema_sql):
    """Creates the publication `changes`, and lets the owner replicate."""
    cluster.retry_transaction(f"{schema_sql}; CREATE PUBLICATION changes FOR ALL TABLES; ALTER ROLE lazyrep REPLICATION")


def create_slot(server, name="consumer"):
    server.execute("SELECT pg_create_logical_replication_slot(%s, 'pgoutput')", (name,))


def wait_until_inactive(server, name="consumer"):
    wait_for_result(lambda: server.execute("SELECT NOT active FROM pg_replication_slots WHERE slot_name = %s", (name,))[0][0],
                    f"the release of slot {name}")


def connect_for_replication(server, **connection_options):
    """`server` is a Cluster or a Source."""
    options = {"dsn": server.uri} if isinstance(server, Source) else server.get_connection_options(**connection_options)
    return psycopg2.connect(connection_factory=psycopg2.extras.LogicalReplicationConnection, **options)


def select_newest_postgres(monkeypatch):
    """Makes `Source` use the later version, and returns the settings that do so for a cluster."""
    monkeypatch.setenv("PATH", os.environ["LAZYREP_POSTGRES_BIN"], prepend=":")
    return {"postgres.bin_directory": os.environ["LAZYREP_POSTGRES_BIN"]}


class Payload(io.BytesIO):
    def read_number(self, byte_count):
        return int.from_bytes(self.read(byte_count), "big")

    def read_string(self):
        return b"".join(iter(lambda: self.read(1), b"\0")).decode()

    def read_tuple(self):
        """A text value is a str, a binary one bytes, and an unchanged TOAST value Ellipsis."""
        values = []
        for _ in range(self.read_number(2)):
            kind = self.read(1)
            value = self.read(self.read_number(4)) if kind in b"tb" else None if kind == b"n" else ...
            values.append(value.decode() if kind == b"t" else value)
        return tuple(values)


class Consumer:
    """Reads transactions as lists of changes, which contain no object ids, times or positions."""

    def __init__(self, server, slot="consumer", start_lsn=0, options=None, **connection_options):
        self.connection = connect_for_replication(server, **connection_options)
        self.cursor = self.connection.cursor()
        self.relations, self.type_names = {}, {}
        self.change_lsns = []
        self.commit_lsn = start_lsn
        try:
            self.cursor.start_replication(slot, start_lsn=start_lsn, status_interval=1,
                                          options={"proto_version": "1", "publication_names": "changes"} | (options or {}))
        except psycopg2.Error:
            self.connection.close()
            raise

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.connection.close()

    def read_transactions(self, end_lsn):
        return list(iter(lambda: self.read_transaction(end_lsn), None))

    def read_transaction(self, end_lsn=None):
        """Returns None once the server has reported `end_lsn`."""
        changes = None
        while message := self.read_message(end_lsn if changes is None else None):
            payload = Payload(message.payload)
            kind = payload.read(1).decode()
            if kind == "B":
                assert changes is None, "a transaction begins inside another"
                changes, final_lsn = [], payload.read_number(8)
                assert final_lsn >= self.commit_lsn, f"the commit at {final_lsn:x} follows that at {self.commit_lsn:x}"
            elif kind == "C":
                payload.read(1)
                assert payload.read_number(8) == final_lsn
                self.commit_lsn = payload.read_number(8)
                return changes
            elif kind in "RY":
                self.read_description(kind, payload)
            else:
                changes.append(self.read_change(kind, payload))
                self.change_lsns.append(message.data_start)
        return None

    def read_message(self, end_lsn):
        deadline = time.monotonic() + CONDITION_TIMEOUT_SECONDS
        while not (message := self.cursor.read_message()):
            if end_lsn is not None and self.cursor.wal_end >= end_lsn:
                return None
            if time.monotonic() > deadline:
                raise TimeoutError(f"no message has followed LSN {self.cursor.wal_end:x}")
            if not select.select([self.cursor], [], [], 0.2)[0]:
                self.cursor.send_feedback(reply=True)
        return message

    def read_description(self, kind, payload):
        oid, name = payload.read_number(4), f"{payload.read_string()}.{payload.read_string()}"
        if kind == "Y":
            self.type_names[oid] = name
            return
        identity, columns = payload.read(1).decode(), []
        for _ in range(payload.read_number(2)):
            is_key, column_name, type_oid = payload.read_number(1), payload.read_string(), payload.read_number(4)
            columns.append((column_name, is_key, type_oid if type_oid < FIRST_USER_OID else self.type_names[type_oid],
                            payload.read_number(4)))
        self.relations[oid] = name, identity, tuple(columns)

    def read_change(self, kind, payload):
        """Returns (kind, table names) for a truncation, and otherwise (kind, relation, tuples by their tag)."""
        if kind == "T":
            count, _ = payload.read_number(4), payload.read(1)
            return kind, sorted(self.relations[payload.read_number(4)][0] for _ in range(count))
        relation = self.relations[payload.read_number(4)]
        return kind, relation, {tag.decode(): payload.read_tuple() for tag in iter(lambda: payload.read(1), b"")}

    def confirm_commits(self):
        self.cursor.send_feedback(flush_lsn=self.commit_lsn, force=True)


def read_rows(server, **consumer_options):
    """Returns the new rows of each transaction up to now, and confirms none."""
    end_lsn = get_end_lsn(server)
    with Consumer(server, **consumer_options) as consumer:
        return [[change[2]["N"] for change in changes] for changes in consumer.read_transactions(end_lsn)]


def find_stream_error(server, **consumer_options):
    """Returns the psycopg2.Error of a stream that cannot reach the end of the log, or None."""
    try:
        read_rows(server, **consumer_options)
    except psycopg2.Error as error:
        return error
    return None


def copy_schema(cluster, server):
    copy_dump(cluster, server, "pg_dumpall", "--roles-only", "--no-role-passwords", "--database=lazyrep")
    copy_dump(cluster, server, "pg_dump", "--schema-only", "--no-publications")


def copy_dump(cluster, server, program, *options):
    uri = f"postgresql://lazyrep:{PASSWORD}@127.0.0.1:{cluster.port}/lazyrep"
    dump = subprocess.run([get_program_path(program), *options, f"--dbname={uri}"], check=True, stdout=subprocess.PIPE).stdout
    subprocess.run([get_program_path("psql"), "-X", "--set=ON_ERROR_STOP=1", server.uri], check=True,
                   input=dump.replace(b" GRANTED BY lazyrep_agent", b""), stdout=subprocess.DEVNULL)


def subscribe(subscriber, cluster, dispatcher_count=1, options="copy_data = true", user="lazyrep"):
    ports = ",".join(str(cluster.port + index) for index in range(dispatcher_count))
    hosts = ",".join(["127.0.0.1"] * dispatcher_count)
    subscriber.execute(f"CREATE SUBSCRIPTION subscriber CONNECTION 'host={hosts} port={ports} user={user} dbname=lazyrep"
                       f" password={PASSWORD} sslmode=disable' PUBLICATION changes WITH ({options})")


def wait_for_subscriber(subscriber, cluster):
    """Returns once every table is copied, and the subscriber has applied all commits so far."""
    wait_for_result(lambda: subscriber.execute("SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel")[0][0],
                    "the initial copy")
    [(end_lsn,)] = cluster.retry_transaction("SELECT pg_current_wal_lsn()")
    wait_for_result(lambda: subscriber.execute("SELECT FROM pg_stat_subscription WHERE latest_end_lsn >= %s", (end_lsn,)),
                    f"the subscriber at {end_lsn}")


def compute_checksums(server):
    """Returns the row count and a checksum of each table in a user's schema."""
    tables = server.execute("SELECT oid::regclass::text FROM pg_class WHERE relkind = 'r' AND oid >= 16384"
                            " AND relnamespace::regnamespace::text !~ '^(lazyrep|pg)_'")
    query = "SET TimeZone = UTC; SELECT count(*), sum(hashtextextended(t::text, 0)) FROM ONLY {} t"
    return {table: server.execute(query.format(table))[0] for (table,) in tables}
