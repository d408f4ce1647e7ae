"""The cluster keeps working while a follower's disk stalls. support/stalls.py has the checks."""

from support.stalls import check_disk_stall


def test_stall_follower_disk():
    check_disk_stall("follower")
