"""Only the owner creates a listed extension, only if every replica has it, and without gaining the superuser's rights."""

import contextlib
import os

import pytest

from support.cluster import PASSWORD, Cluster
from support.nodes import read_config, read_log, start_nodes
from support.replicas import check_replicas
from support.sql import execute, find_error, try_execute
from support.waiting import wait_for_result

OVERLOAD = "CREATE FUNCTION public.cube(int) RETURNS int LANGUAGE sql RETURN 1"


def restart_replica(cluster, replica_id, old_text, new_text):
    """Starts it with another configuration than the running nodes have read."""
    cluster.run_command("cluster", "stop-node", replica_id)
    config = read_config(cluster)
    assert old_text in config
    with open(f"{cluster.directory}/lazyrep.toml", "w") as file:
        file.write(config.replace(old_text, new_text))
    start_nodes(cluster, replica_id)


@pytest.mark.cluster(dispatchers=1, settings={"postgres.extensions": "earthdistance, bloom"})
def test_script_runs_only_for_owner_and_without_overloads(cluster):
    cluster.retry_transaction(f"CREATE ROLE other LOGIN PASSWORD '{PASSWORD}'; GRANT CREATE ON DATABASE lazyrep TO other;"
                              " CREATE SCHEMA clean; CREATE EXTENSION cube SCHEMA clean")
    with contextlib.closing(cluster.connect(user="other")) as connection:
        assert find_error(connection, "CREATE EXTENSION bloom") == \
            "42501 only the owner of the database can create or update a listed extension"

    with contextlib.closing(cluster.connect(replica=1)) as connection:
        assert try_execute(connection, "CREATE EXTENSION pgstattuple")[1] == "42501"
        # The snapshot lacks the routine, but the script would find it.
        execute(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT random()")
        cluster.execute(OVERLOAD, replica=1)
        assert try_execute(connection, "CREATE EXTENSION bloom")[1] in ("40001", "0A000")
        execute(connection, "ROLLBACK")

        for sql in ("CREATE EXTENSION bloom", "CREATE EXTENSION bloom /* SCHEMA clean */", 'CREATE EXTENSION U&"bl\\006Fom"',
                    "DO $$BEGIN EXECUTE 'CREATE EXTENSION bl' || 'oom'; END$$",
                    "CREATE FUNCTION pg_temp.run() RETURNS void LANGUAGE sql AS 'CREATE EXTENSION bloom'; SELECT pg_temp.run()"):
            assert find_error(connection, sql).startswith("0A000 the script of the extension could call"), sql
        execute(connection, "-- A migration\nCREATE EXTENSION IF NOT EXISTS earthdistance WITH SCHEMA clean;")
        execute(connection, "CREATE EXTENSION IF NOT EXISTS earthdistance; CREATE EXTENSION pg_trgm")
        execute(connection, "ALTER EXTENSION earthdistance UPDATE")
        assert try_execute(connection, "ALTER FUNCTION clean.earth() STRICT")[1] == "42501"
    check_replicas(cluster, "SELECT clean.earth()", [(6378168,)])
    cluster.execute("DROP EXTENSION earthdistance")
    cluster.run_command("verify")


def test_every_replica_needs_the_extension():
    complete, incomplete = os.environ["LAZYREP_EXTENSIONS_BIN"], os.environ["LAZYREP_POSTGRES_BIN"]
    with Cluster(dispatchers=1, settings={"postgres.bin_directory": complete, "postgres.extensions": "bloom"}) as cluster:
        restart_replica(cluster, "replica-1", '"bloom"', '"vector"')
        with contextlib.closing(cluster.connect_with_retry(replica=1)) as connection:
            cluster.wait_for_replica(1)
            with pytest.raises(Exception, match="replica-2 was started without vector in postgres.extensions"):
                execute(connection, "CREATE EXTENSION vector")
            cluster.run_command("cluster", "stop-node", "replica-2")
            with pytest.raises(Exception, match="replica-2 does not answer"):
                execute(connection, "CREATE EXTENSION vector")
        start_nodes(cluster, "replica-2")
        cluster.wait_for_replica(2)
        cluster.retry_transaction("CREATE EXTENSION vector; CREATE TABLE items AS SELECT '[1]'::vector")
        check_replicas(cluster, "TABLE items", [("[1]",)])

        restart_replica(cluster, "replica-2", complete, incomplete)
        wait_for_result(lambda: "lacks the files of extension vector" in cluster.get_node("replica-2")["detail"], "the cause")
        assert cluster.get_node("replica-2")["state"] == "recovering"
        assert "rebuilding" not in read_log(cluster, "replica-2")
