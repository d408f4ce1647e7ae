"""Fixtures of the Python system tests."""

import signal

import pytest

pytest.register_assert_rewrite("support")

from support.cluster import Cluster  # noqa: E402
from support.cluster_pool import ClusterPool  # noqa: E402
from support.imports import Source  # noqa: E402
from support.indexes import TIME_ZONE  # noqa: E402

TEST_TIMEOUT_SECONDS = 480


@pytest.fixture(autouse=True)
def limit_duration():
    def raise_timeout(*_):
        pytest.fail(f"the test took more than {TEST_TIMEOUT_SECONDS} s")

    signal.signal(signal.SIGALRM, raise_timeout)
    signal.alarm(TEST_TIMEOUT_SECONDS)
    yield
    signal.alarm(0)


@pytest.fixture(autouse=True)
def import_outside_utc(request, monkeypatch):
    if request.path.parent.name == "imports":
        monkeypatch.setattr(Source, "time_zone", TIME_ZONE)


@pytest.fixture
def cluster(request):
    """A running cluster for this test alone. `@pytest.mark.cluster(...)` gives the arguments of `Cluster`."""
    with Cluster(**get_cluster_arguments(request)) as running_cluster:
        yield running_cluster


@pytest.fixture(scope="session")
def cluster_pool():
    with ClusterPool() as pool:
        yield pool


@pytest.fixture
def shared_cluster(request, cluster_pool):
    """Like `cluster`, for a test that only runs SQL in the schema `public`. Other tests have used the cluster."""
    failure_count = request.session.testsfailed
    arguments = get_cluster_arguments(request)
    yield cluster_pool.get_cluster(arguments)
    if request.session.testsfailed == failure_count:
        cluster_pool.reset_cluster(arguments)
    else:
        cluster_pool.discard_cluster(arguments)


def get_cluster_arguments(request):
    marker = request.node.get_closest_marker("cluster")
    return marker.kwargs if marker else {}
