"""An extension's update script that adds an enum value before another makes the value compare as the last one.

Trigger: ALTER EXTENSION ... UPDATE runs a script with only ALTER TYPE ... ADD VALUE ... BEFORE.
Expected: comparisons follow the declared order.
Former cause: choose_object_ids reserved an odd id only for the command tag ALTER TYPE. PostgreSQL compares two even ids of enum
  values directly.
"""

import os
import pathlib
import shutil
import tempfile

import pytest

from support.cluster import Cluster

SCRIPTS = {"tiers.control": "default_version = '1'\ntrusted = true\nrelocatable = true\n",
           "tiers--1.sql": "CREATE TYPE tier AS ENUM ('silver', 'gold');",
           "tiers--1--2.sql": "ALTER TYPE tier ADD VALUE 'bronze' BEFORE 'silver';"}
IS_LOWER = "SELECT 'bronze'::{type_name} < 'silver'::{type_name}"


@pytest.fixture(scope="module")
def cluster():
    """Runs on a private copy of Debian's PostgreSQL 15, which finds its files relative to its programs."""
    with tempfile.TemporaryDirectory() as directory:
        os.chmod(directory, 0o755)
        shutil.copytree("/usr/lib/postgresql/15", f"{directory}/usr/lib/postgresql/15", ignore=shutil.ignore_patterns("bitcode"))
        shutil.copytree("/usr/share/postgresql/15", f"{directory}/usr/share/postgresql/15", ignore_dangling_symlinks=True)
        for name, text in SCRIPTS.items():
            pathlib.Path(f"{directory}/usr/share/postgresql/15/extension/{name}").write_text(text)
        with Cluster(replicas=2, dispatchers=1,
                     settings={"postgres.bin_directory": f"{directory}/usr/lib/postgresql/15/bin"}) as started_cluster:
            yield started_cluster


def test_added_value_sorts_first(cluster):
    cluster.retry_transaction("CREATE EXTENSION tiers")
    cluster.retry_transaction("ALTER EXTENSION tiers UPDATE TO '2'")
    assert [cluster.execute(IS_LOWER.format(type_name="tier"), replica=replica) for replica in (1, 2)] == [[(True,)]] * 2


def test_control_without_extension(cluster):
    cluster.retry_transaction("CREATE TYPE rank AS ENUM ('silver', 'gold')")
    cluster.retry_transaction("ALTER TYPE rank ADD VALUE 'bronze' BEFORE 'silver'")
    assert [cluster.execute(IS_LOWER.format(type_name="rank"), replica=replica) for replica in (1, 2)] == [[(True,)]] * 2
