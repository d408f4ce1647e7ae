"""A backup of format 3 does not restore if an update has changed the inputs of a generated primary key.

Trigger: commit c1b740d wrote the backup, on one replica, at READ COMMITTED and in the time zone Europe/Berlin: CREATE
  TABLE t (starts_at timestamptz, ends_at timestamptz, note text, duration interval GENERATED ALWAYS AS (age(ends_at,
  starts_at)) STORED PRIMARY KEY); BEGIN; INSERT INTO t VALUES ('2025-02-01', '2025-03-01'), ('2025-02-01',
  '2025-04-01'); COMMIT; BEGIN; UPDATE t SET note = 'used' WHERE duration = '1 month'; COMMIT; BEGIN; UPDATE t SET
  starts_at = '2025-01-01', ends_at = '2025-02-01' WHERE duration = '1 month'; COMMIT;
Expected: `restore` succeeds.
Former cause: the replay computes the key in UTC, and the update's image has neither that key nor its inputs.
"""

import pathlib
import subprocess

import pytest

from support.known_issues import known_issue

ARCHIVE_DIRECTORY = pathlib.Path(__file__).resolve().parents[2] / "resources/backups"

pytestmark = pytest.mark.cluster(replicas=1, dispatchers=1)


def restore_archive(cluster, archive_name, version):
    subprocess.run(["tar", "-xzf", ARCHIVE_DIRECTORY / archive_name, "-C", cluster.work_directory], check=True)
    result = cluster.run_command("restore", f"--from={cluster.work_directory}/backup", f"--version={version}",
                                 f"--work-directory={cluster.work_directory}", check=False)
    if result.returncode != 0:
        pytest.fail(f"restore failed: {result.stderr.strip().splitlines()[-1]}")


def test_old_log_with_generated_key(cluster):
    restore_archive(cluster, "format-3-generated-key.tar.gz", version=4)
    rows = cluster.retry_transaction("SELECT note FROM t ORDER BY ends_at")
    assert rows == [("used",), (None,)], f"the restored notes are {rows}"


@known_issue("restore failed: .*21000")
def test_old_log_with_key_of_two_rows(cluster):
    """As above, without `note` and its update. The second row is March 2025 in Tokyo, where its key is 1 month too."""
    restore_archive(cluster, "format-3-ambiguous-key.tar.gz", version=3)
    rows = cluster.retry_transaction("SELECT extract(month FROM ends_at + '1 day')::int FROM t ORDER BY 1")
    assert rows == [(2,), (4,)], f"the restored rows end in the months {rows}"
