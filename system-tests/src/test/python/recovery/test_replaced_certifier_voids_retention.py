"""After one certifier's disk was replaced, a replica that was down for a minute is rebuilt, although two certifiers have its
log.

Trigger: a base backup is taken while a replica is down. One of three certifiers starts with an empty data directory, as after
a move, and later becomes the leader.

Effect: the replica logs "the log starts at version 8, after version 1" and copies the whole database. `backup` exits with 1
and asks for a new directory. The two other certifiers still store these versions.

Cause: an empty certifier fetches the log only from the last base backup on (StreamService.inspectStore), and
RecordStream.Source.onMessage calls onTruncated for the first source that lacks the version, without asking the others.
"""

from support.backups import truncate_log
from support.cluster import Cluster
from support.known_issues import known_issue
from support.nodes import delete_data, get_leader_id, is_node_up, read_log, start_nodes
from support.waiting import wait_for_result

# These only make base backups and Raft snapshots due after little data. The retention keeps its default of 2 hours.
SETTINGS = {"backup.interval_kb": 256, "backup.interval_percent": 0, "certifier.segment_kb": 16,
            "certifier.snapshot_interval_kb": 128}


def restart_certifier(cluster, node_id, deletes_data):
    cluster.run_command("cluster", "stop-node", node_id)
    if deletes_data:
        delete_data(cluster, node_id)
    start_nodes(cluster, node_id)
    wait_for_result(lambda: is_node_up(cluster, node_id), f"the start of {node_id}")


def check_retention(replaces_disk):
    with Cluster(engine="embedded", replicas=3, certifiers=3, dispatchers=1, settings=SETTINGS) as cluster:
        cluster.retry_transaction("CREATE TABLE seats (id int PRIMARY KEY)")
        backup_directory = f"{cluster.work_directory}/backup"
        cluster.run_command("backup", "--to", backup_directory)
        cluster.run_command("cluster", "stop-node", "replica-3")
        if not (truncate_log(cluster) and truncate_log(cluster) and truncate_log(cluster)):
            raise RuntimeError("the certifiers took no base backups")
        follower_id = "certifier-2" if get_leader_id(cluster) == "certifier-1" else "certifier-1"
        restart_certifier(cluster, follower_id, replaces_disk)
        for _ in range(20):
            if (leader_id := get_leader_id(cluster)) == follower_id:
                break
            restart_certifier(cluster, leader_id, False)
        else:
            raise RuntimeError(f"{follower_id} has not become the leader")

        backup = cluster.run_command("backup", "--to", backup_directory, check=False)
        cluster.run_command("cluster", "up")
        rebuilds = [line for line in read_log(cluster, "replica-3").splitlines() if "rebuilding" in line]
        assert (rebuilds, backup.stderr) == ([], ""), f"the log is incomplete: {rebuilds} {backup.stderr}"


@known_issue("the log is incomplete: .*(the log starts at version|new directory)")
def test_retention_survives_replaced_disk():
    check_retention(replaces_disk=True)


def test_control_with_kept_disk():
    check_retention(replaces_disk=False)
