"""Fixtures of the Python system tests."""

import signal

import pytest

pytest.register_assert_rewrite("support")

from support.cluster import Cluster  # noqa: E402

TEST_TIMEOUT_SECONDS = 480


@pytest.fixture(autouse=True)
def limit_duration():
    def raise_timeout(*_):
        raise TimeoutError(f"the test took more than {TEST_TIMEOUT_SECONDS} s")

    signal.signal(signal.SIGALRM, raise_timeout)
    signal.alarm(TEST_TIMEOUT_SECONDS)
    yield
    signal.alarm(0)


@pytest.fixture
def cluster(request):
    """A running cluster for this test alone. `@pytest.mark.cluster(...)` gives the arguments of `Cluster`."""
    marker = request.node.get_closest_marker("cluster")
    with Cluster(**marker.kwargs if marker else {}) as running_cluster:
        yield running_cluster
