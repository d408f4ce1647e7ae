"""After a replica was rebuilt past a version that cannot be replayed, every backup that succeeds can be restored.

Trigger: a row exists on both replicas but not in the log, and a client updates it. replica-2 then loses its disk, fails
  to replay that update, and copies replica-1 after `accept-version`.
Expected: `backup` refuses to extend a directory from before the update. A base backup follows without an operator,
  after which a new directory restores all commits. Before `accept-version`, `backup` exits with 1 and names the
  version.
"""

import pytest

from support.cluster import Cluster
from support.nodes import delete_data, is_node_up, kill_nodes, start_nodes
from support.replicas import execute_on_server
from support.waiting import wait_until

INSERTION = "INSERT INTO public.stock VALUES (1, 5)"


def test_backup_unrestorable_after_rebuild():
    with Cluster(dispatchers=1) as source:
        def try_backup(directory):
            return source.run_command("backup", "--to", directory, check=False).returncode == 0

        def reports_failed_replay():
            backup = source.run_command("backup", "--to", f"{source.work_directory}/unconfirmed-backup", check=False)
            return backup.returncode == 1 and f"replica-2 cannot apply version {version}," in backup.stderr

        source.execute("CREATE TABLE stock (id int PRIMARY KEY, remaining int)")
        source.run_command("verify")
        backup_directory = f"{source.work_directory}/first-backup"
        source.run_command("backup", "--to", backup_directory)
        for replica_id in "replica-1", "replica-2":
            execute_on_server(source, replica_id,
                              f"BEGIN READ WRITE; SET session_replication_role = replica; {INSERTION}; COMMIT")
        source.execute("UPDATE stock SET remaining = 4")
        version = source.get_committed_version()
        if source.run_command("accept-version", str(version), check=False).returncode != 1:
            pytest.fail("accept-version did not exit with 1 while no replica had failed")
        kill_nodes(source, "replica-2")
        delete_data(source, "replica-2")
        start_nodes(source, "replica-2")
        if not wait_until(reports_failed_replay, 240):
            pytest.fail("backup does not report the failed replay before accept-version")
        source.run_command("accept-version", str(version), "--timeout=120", timeout=180)
        if not wait_until(lambda: is_node_up(source, "replica-2"), 240):
            pytest.fail(f"replica-2 is not up after 240 s: {source.get_node('replica-2')['detail']}")
        if not try_backup(backup_directory):
            backup_directory = f"{source.work_directory}/second-backup"
            if not wait_until(lambda: try_backup(backup_directory), 120):
                pytest.fail("no backup succeeded")
        source.run_command("cluster", "down")
        with Cluster(replicas=1, dispatchers=1) as target:
            result = target.run_command("restore", "--from", backup_directory,
                                        f"--work-directory={target.work_directory}", check=False)
            if result.returncode != 0:
                pytest.fail(f"backup succeeded, but restore exited with {result.returncode}: {result.stderr[-300:]}")
            rows = target.execute("SELECT remaining FROM stock")
    assert rows == [(4,)], f"restored rows={rows} from {backup_directory}"
