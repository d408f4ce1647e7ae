#!/usr/bin/python3
"""The cluster keeps working while a follower's link to the replicas stalls. stall_support.py has the checks."""

import functools

from harness import run_reproducer
from stall_support import check_link_stall

run_reproducer(functools.partial(check_link_stall, "follower", "replica"))
