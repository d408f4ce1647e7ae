"""The cluster keeps working while a follower's link to the replicas stalls. support/stalls.py has the checks."""

from support.stalls import check_link_stall


def test_stall_follower_to_replicas():
    check_link_stall("follower", "replica")
