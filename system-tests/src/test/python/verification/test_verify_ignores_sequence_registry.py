"""A replica that has lost the link between a sequence and its counter repeats no value, and `verify` finds it.

Trigger: the disk of replica-1 zeroes the page of `lazyrep_internal.sequences`. Clients then insert rows through two replicas.

Former causes: a committed sequence without a row in that table counted as private, and drew from the local storage. The
comparison read only the clients' tables and definitions.
"""

import psycopg2
import pytest

from support.cluster import Cluster
from support.damaged_tables import PAGE_BYTES
from support.replicas import flush_table

INSERT = "INSERT INTO tickets DEFAULT VALUES RETURNING number"


def check_numbers_after_verify(zeroes_page):
    with Cluster(replicas=3, dispatchers=1, settings={"postgres.shared_buffers_mb": 64}) as cluster:
        cluster.retry_transaction("CREATE TABLE tickets (number serial)")
        cluster.retry_transaction(INSERT, replica=1)
        path = flush_table(cluster, "replica-1", "lazyrep_internal.sequences")
        cluster.run_command("cluster", "stop-node", "replica-1")
        if zeroes_page:
            with open(path, "r+b") as file:
                file.write(bytes(PAGE_BYTES))
        cluster.run_command("cluster", "up")
        if zeroes_page:
            with pytest.raises(psycopg2.errors.DataCorrupted):
                cluster.retry_transaction(INSERT, replica=1)
        result = cluster.run_command("verify", check=False)
        assert ("tickets_number_seq" in result.stdout) == zeroes_page, result.stdout
        numbers = [cluster.retry_transaction(INSERT, replica=replica)[0][0] for replica in (1, 2, 1, 2)]
        assert len(set(numbers)) == len(numbers), (
            f"the committed serial values are {numbers}; verify exited with {result.returncode}: {result.stdout}")


def test_verify_ignores_sequence_registry():
    check_numbers_after_verify(zeroes_page=True)


def test_control_without_zeroed_page():
    check_numbers_after_verify(zeroes_page=False)
