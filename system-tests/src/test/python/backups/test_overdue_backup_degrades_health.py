"""A base backup that cannot keep up with the log degrades the health, although no attempt has failed.

Trigger: the log grows by more than two intervals while a backup runs at a low backup.rate_mb_per_second.
Expected: `status`, the certifier's /health and its metrics report that, until the backup is stored.
Former cause: only a failed attempt was reported, and /health omitted that too.
"""

import pytest

from support.backups import BACKUP_SETTINGS, grow_log
from support.nodes import fetch_page, get_metric, kill_nodes
from support.waiting import wait_until

# The files of an empty database take more than 20 s at this rate.
SETTINGS = {**BACKUP_SETTINGS, "backup.interval_kb": 100, "backup.rate_mb_per_second": 1}


@pytest.mark.cluster(certifiers=1, replicas=1, dispatchers=1, settings=SETTINGS)
def test_overdue_backup_degrades_health(cluster):
    grow_log(cluster)
    assert wait_until(lambda: "is overdue" in str(cluster.get_status()["problems"]), 15), cluster.get_status()
    assert cluster.get_status()["health"] == "degraded"
    assert get_metric(cluster, "certifier-1", "certifier_backup_overdue") == 1
    assert get_metric(cluster, "certifier-1", "certifier_backup_failures_total") == 0
    assert fetch_page(cluster, "certifier-1", "/health").startswith("degraded")

    kill_nodes(cluster, "certifier-1")
    cluster.run_command("cluster", "up", "--set=backup.rate_mb_per_second=100")
    assert wait_until(lambda: get_metric(cluster, "certifier-1", "certifier_retained_version") > 1, 60)
    assert wait_until(lambda: cluster.get_status()["health"] == "ok", 60), cluster.get_status()
    assert fetch_page(cluster, "certifier-1", "/health").strip() == "up"
