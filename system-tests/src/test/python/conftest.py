"""Fixtures of the Python system tests."""

import pytest

pytest.register_assert_rewrite("support")

from support.cluster import Cluster  # noqa: E402


@pytest.fixture
def cluster(request):
    """A running cluster for this test alone. `@pytest.mark.cluster(...)` gives the arguments of `Cluster`."""
    marker = request.node.get_closest_marker("cluster")
    with Cluster(**marker.kwargs if marker else {}) as running_cluster:
        yield running_cluster
