"""One acknowledged row of 100 KB makes every later version of a backup unrestorable.

Trigger: a row whose text form exceeds 1 GB, here a numeric[] with 9,000 times 1e131071. Any client that may insert into
  such a column can store it. There is no fault.
Expected: `restore` reproduces the data, or the INSERT is refused.
Former cause: ChecksumSnapshot.CHECKSUM_QUERY hashes record_out of each row, although rows travel in binary form.
  ClusterSeeder.seedCluster cannot continue without the checksums. `verify` and base backups use the same query.
"""

import psycopg2
import pytest

from support.cluster import Cluster


def test_long_row_text_prevents_restore():
    with Cluster(replicas=1, dispatchers=1) as source:
        source.execute("CREATE TABLE offers (id int PRIMARY KEY, prices numeric[])")
        try:
            source.execute("INSERT INTO offers VALUES (1, array_fill(%s::numeric, ARRAY[9000]))",
                           ["1e131071"])
        except (psycopg2.errors.ProgramLimitExceeded, psycopg2.errors.FeatureNotSupported):
            return
        source.execute("INSERT INTO offers VALUES (2, '{50}')")
        backup_directory = f"{source.work_directory}/backup"
        source.run_command("backup", "--to", backup_directory)
        source.run_command("cluster", "down")
        with Cluster(replicas=1, dispatchers=1) as target:
            result = target.run_command("restore", "--from", backup_directory,
                                        f"--work-directory={target.work_directory}", check=False)
            if result.returncode != 0:
                pytest.fail(f"backup exited with 0, and restore with {result.returncode}: {result.stderr}")
            [(row_count,)] = target.execute("SELECT count(*) FROM offers")
            assert row_count == 2, f"the restored cluster has {row_count} of 2 rows"
