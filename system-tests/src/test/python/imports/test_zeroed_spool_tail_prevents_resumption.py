"""An online import cannot resume if a power loss leaves zeros at the end of its change file.

Trigger: the import is killed, and 4096 zero bytes are appended to its last change file. A file system that stores the
  file size before the data leaves that after a power loss. No synced byte is changed.
Expected: the import resumes, because the slot sends all unconfirmed changes again.
Former cause: SpoolReader.readNext (migration/decoding) accepts a file that ends inside a message, but the files have no
  checksums and no synced length, so it parses unsynced bytes as messages.
"""

import glob
import time

import pytest

from support.imports import ImportProcess, Source, run_import


@pytest.mark.cluster(replicas=1, dispatchers=1)
def test_zeroed_spool_tail_prevents_resumption(cluster):
    with Source(cluster) as source:
        source.execute("CREATE TABLE seats (id int PRIMARY KEY); INSERT INTO seats VALUES (1)")
        with ImportProcess(cluster, source, "--online") as importer:
            importer.wait_until_following()
            time.sleep(2)
        time.sleep(1)
        source.execute("INSERT INTO seats VALUES (2)")
        with open(max(glob.glob(f"{cluster.work_directory}/**/*.changes", recursive=True)), "ab") as file:
            file.write(bytes(4096))
        for _ in range(2):
            exit_code, output = run_import(cluster, source, "--cutover", "--cutover-timeout=30")
            print(output)
            if exit_code == 0:
                rows = cluster.execute("SELECT id FROM seats ORDER BY id")
                assert rows == [(1,), (2,)], f"the import resumed, and the cluster has {rows}"
                return
        pytest.fail(f"two resumptions exited with {exit_code}: {output[-300:]}")
