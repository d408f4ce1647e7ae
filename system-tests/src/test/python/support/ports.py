"""Reserves ports against all other tests on this machine, by the same protocol as Java's PortRange."""

import random
import socket

FIRST_PORT = 10_000
RANGE_COUNT = 50
# NodePorts.RANGE_SIZE
RANGE_SIZE = 200


class PortRange:
    """Holds RANGE_SIZE ports from `base_port` by listening on the last one, which no node uses."""

    def __init__(self):
        for index in random.SystemRandom().sample(range(RANGE_COUNT), RANGE_COUNT):
            self.base_port = FIRST_PORT + index * RANGE_SIZE
            last_port = self.base_port + RANGE_SIZE - 1
            if reservation := try_listen(last_port):
                if all(map(is_free, range(self.base_port, last_port))):
                    self.reservation = reservation
                    return
                reservation.close()
        raise RuntimeError(f"all {RANGE_COUNT} port ranges are in use")

    def close(self):
        self.reservation.close()


def try_listen(port):
    """Returns a listening socket, or None if `port` is in use."""
    try:
        return socket.create_server(("127.0.0.1", port))
    except OSError:
        return None


def is_free(port):
    if probe := try_listen(port):
        probe.close()
    return probe is not None
