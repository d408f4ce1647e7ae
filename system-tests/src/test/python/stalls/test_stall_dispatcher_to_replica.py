"""The cluster keeps working while the dispatcher's link to a replica stalls. support/stalls.py has the checks."""

from support.stalls import check_link_stall


def test_stall_dispatcher_to_replica():
    check_link_stall("dispatcher-1", "replica-1")
