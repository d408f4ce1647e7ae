"""The cluster keeps working while a replica's disk stalls. support/stalls.py has the checks."""

from support.stalls import check_disk_stall


def test_stall_replica_disk():
    check_disk_stall("replica-1")
