"""A replica with another ICU version keeps serving if the schema uses the collation `unicode`.

It needs gcc, and PostgreSQL 16 or later with ICU: set LAZYREP_POSTGRES_BIN to its directory.
Trigger: a primary key with COLLATE unicode, and a restart of a replica after an upgrade of ICU. A preloaded library
  that reports another collator version replaces that upgrade.
Expected: the replica stays out of service, and names both versions.
Former cause: lazyrep_internal.used_collations (collations.sql) finds collations through pg_depend, which has no rows
  for pinned objects. The OID of `unicode` is 963.
"""

import os
import re
import subprocess

import pytest

from support.cluster import Cluster
from support.waiting import wait_until


def create_upgraded_installation(bin_directory, output_directory):
    """Links the programs of `bin_directory`, with a server whose collators have the version 154.1."""
    os.mkdir(output_directory)
    for name in set(os.listdir(bin_directory)) - {"postgres"}:
        os.symlink(f"{bin_directory}/{name}", f"{output_directory}/{name}")
    with open(f"{bin_directory}/postgres", "rb") as file:
        symbol = re.search(rb"ucol_getVersion\w*", file.read())[0].decode()
    subprocess.run(["gcc", "-shared", "-fPIC", "-xc", "-", "-o", f"{output_directory}/icu.so"], text=True, check=True,
                   input=f"void {symbol}(void *collator, unsigned char *version)"
                         " { version[0] = 154; version[1] = 1; version[2] = version[3] = 0; }")
    with open(f"{output_directory}/postgres", "w") as file:
        file.write(f'#!/bin/sh\nLD_PRELOAD={output_directory}/icu.so exec {bin_directory}/postgres "$@"\n')
    os.chmod(f"{output_directory}/postgres", 0o755)


def test_unicode_collation_version_unchecked():
    bin_directory = os.environ["LAZYREP_POSTGRES_BIN"]
    collation = "unicode"
    with Cluster(replicas=1, dispatchers=1,
                 settings={"postgres.bin_directory": bin_directory}) as cluster:
        cluster.execute(f"CREATE TABLE fans (name text COLLATE {collation} PRIMARY KEY)")
        cluster.execute("INSERT INTO fans VALUES ('ann')")
        upgraded_directory = f"{cluster.work_directory}/bin"
        create_upgraded_installation(bin_directory, upgraded_directory)
        cluster.run_command("cluster", "stop-node", "replica-1")
        cluster.run_command("cluster", "up", f"--set=postgres.bin_directory={upgraded_directory}", "--timeout=1",
                            check=False)
        node = {}

        def has_checked_collations():
            node.update(cluster.get_node("replica-1"))
            return node["state"] == "up" or "154.1" in node["detail"]

        if not wait_until(has_checked_collations, 90):
            raise RuntimeError(f"replica-1 did not start its engine within 90 s: {node}")
        if node["state"] != "up":
            return
        [versions] = cluster.execute("SELECT collversion, pg_collation_actual_version(oid) FROM pg_collation"
                                     " WHERE oid = %s::regcollation", [collation])
        if versions[1] != "154.1":
            raise RuntimeError(f"the library's version is {versions[1]}, expected 154.1")
        pytest.fail(f"replica-1 serves, although {collation} has the (recorded, actual) versions {versions}")
