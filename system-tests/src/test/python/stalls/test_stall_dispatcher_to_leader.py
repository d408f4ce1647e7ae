"""The cluster keeps working while the dispatcher's link to the leader stalls. support/stalls.py has the checks."""

from support.stalls import check_link_stall


def test_stall_dispatcher_to_leader():
    check_link_stall("dispatcher-1", "leader")
