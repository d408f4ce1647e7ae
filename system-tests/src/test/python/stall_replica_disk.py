#!/usr/bin/python3
"""The cluster keeps working while a replica's disk stalls. stall_support.py has the checks."""

import functools

from harness import run_reproducer
from stall_support import check_disk_stall

run_reproducer(functools.partial(check_disk_stall, "replica-1"))
