"""The cluster keeps working while a replica's link to the leader stalls. support/stalls.py has the checks."""

from support.stalls import check_link_stall


def test_stall_replica_to_leader():
    check_link_stall("replica-1", "leader")
