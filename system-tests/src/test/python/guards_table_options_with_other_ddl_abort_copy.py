#!/usr/bin/python3
"""Promise: DDL on a partition tree waits for a COPY whose client does not pause.
Trigger: one transaction sets options of a partition and runs other DDL on it during a COPY into its sibling.
  The control only sets options.
Suspected cause: 5d033217 omits the COPY lock for MAINTENANCE_OPTIONS. FenceRequest.merge ignores DDL without tables,
  and a started transaction takes no COPY lock later.
"""
from copy_support import run_during_copy
from harness import Cluster, run_reproducer

OPTIONS = "ALTER TABLE p2 SET (fillfactor = 60)"


def reproduce(launcher, port, is_control):
    with Cluster(launcher, port, dispatchers=1) as cluster:
        cluster.retry_transaction("""CREATE TABLE p (id int PRIMARY KEY, v text) PARTITION BY RANGE (id);
            CREATE TABLE p1 PARTITION OF p FOR VALUES FROM (0) TO (1000);
            CREATE TABLE p2 PARTITION OF p FOR VALUES FROM (1000) TO (2000)""")
        cases = [["BEGIN", OPTIONS, "COMMIT"], ["BEGIN", "CREATE INDEX ON p2 (id)", "COMMIT"]] if is_control else [
            [f"{OPTIONS}; COMMENT ON TABLE p2 IS 'x'"], [f"{OPTIONS}; REINDEX TABLE p2"],
            ["BEGIN", OPTIONS, "CREATE INDEX ON p2 (id)", "COMMIT"]]
        results = [run_during_copy(cluster, "p1", index * 100, case) for index, case in enumerate(cases)]
        return set(results) == {"ok"}, str(results)


run_reproducer(reproduce)
