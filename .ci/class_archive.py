"""Writes a class data sharing archive for the release's nodes. Usage: class_archive.py LIBRARY_DIRECTORY ARCHIVE_PATH

It holds the classes that short runs of both engines load. journal/ci-design.md has the gain.
"""

import concurrent.futures
import pathlib
import re
import subprocess
import sys
import tempfile

from support.cluster import Cluster

STATEMENTS = ["CREATE TABLE seats (id serial PRIMARY KEY, fan text)", "INSERT INTO seats (fan) VALUES ('first')",
              "BEGIN; SELECT id FROM seats FOR UPDATE; UPDATE seats SET fan = 'second'; COMMIT", "SELECT * FROM seats"]


def record_classes(engine: str, list_directory: str) -> None:
    with Cluster(engine, certifiers=3, dispatchers=1, java_options=f"-XX:DumpLoadedClassList={list_directory}/%p") as cluster:
        for sql in STATEMENTS:
            cluster.retry_transaction(sql)


def write_archive(library_directory: str, archive_path: str) -> None:
    with tempfile.TemporaryDirectory() as list_directory:
        with concurrent.futures.ThreadPoolExecutor() as executor:
            list(executor.map(lambda engine: record_classes(engine, list_directory), ["postgres", "embedded"]))
        # The ids of a list are valid only within that list.
        lines = dict.fromkeys(re.sub(r" id: .*", "", line) for path in pathlib.Path(list_directory).iterdir()
                              for line in path.read_text().splitlines() if " source: " not in line)
        merged_path = pathlib.Path(list_directory, "merged")
        merged_path.write_text("".join(f"{line}\n" for line in lines))
        subprocess.run(["java", "-Xshare:dump", f"-XX:SharedClassListFile={merged_path}", f"-XX:SharedArchiveFile={archive_path}",
                        "-cp", f"{library_directory}/*"], check=True)


if __name__ == "__main__":
    write_archive(*sys.argv[1:])
