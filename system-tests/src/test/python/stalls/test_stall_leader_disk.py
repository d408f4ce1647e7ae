"""The cluster keeps working while the leader's disk stalls. support/stalls.py has the checks."""

from support.stalls import check_disk_stall


def test_stall_leader_disk():
    check_disk_stall("leader")
