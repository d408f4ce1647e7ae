"""Waits for conditions."""

import time

# It only ends a wait that would otherwise be endless, and is no assertion about speed.
CONDITION_TIMEOUT_SECONDS = 90


def wait_until(condition, timeout_seconds, interval_seconds=0.2):
    """Returns whether `condition()` became true within `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_seconds)
    return True


def wait_for_result(get_result, description):
    """Returns the first true value of `get_result()`, or raises TimeoutError with `description`."""
    deadline = time.monotonic() + CONDITION_TIMEOUT_SECONDS
    while not (result := get_result()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {CONDITION_TIMEOUT_SECONDS} s for {description}")
        time.sleep(0.2)
    return result
