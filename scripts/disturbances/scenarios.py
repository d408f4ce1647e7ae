"""The disturbances that are measured, by name."""

import contextlib
import dataclasses
from collections.abc import Callable

from disturbances import faults
from disturbances.cluster import DisturbedCluster
from support.processes import find_applier_pid, pause_processes

# Routing prefers the first replica of a host, so it is the one whose fault matters most.
REPLICA_ID = "replica-1"
APPLIER_LAG_SECONDS = 3


@dataclasses.dataclass(frozen=True)
class Scenario:
    """`prepare(cluster)` returns the name of the target and a context manager that disturbs it for `fault_seconds`. The
    cluster then has `settle_seconds` before the next scenario. No second may miss the limit after `allowed_seconds`."""

    prepare: Callable
    fault_seconds: int = 10
    settle_seconds: int = 5
    allowed_seconds: int = 2
    delayed_prefixes: tuple = ()
    has_disk_faults: bool = False


def create_scenario(find_target, create_fault, **options):
    def prepare(cluster):
        node_id = find_target(cluster)
        return node_id, create_fault(cluster, node_id)

    return Scenario(prepare, **options)


def lag_applier(cluster, replica_id):
    process_id = find_applier_pid(cluster, int(replica_id.removeprefix("replica-")))
    return faults.repeat_pauses(lambda: pause_processes([process_id]), APPLIER_LAG_SECONDS, 0.3)


def create_scenarios():
    scenarios = {"none": Scenario(lambda _: ("nothing", contextlib.nullcontext()), settle_seconds=0, allowed_seconds=0)}
    for name, find_target, prefix in [("leader", DisturbedCluster.find_leader, "certifier-"),
                                      ("follower", DisturbedCluster.find_follower, "certifier-"),
                                      ("replica", lambda _: REPLICA_ID, REPLICA_ID)]:
        scenarios |= {
            f"{name}-killed": create_scenario(find_target, faults.kill_nodes, fault_seconds=6, settle_seconds=19),
            f"{name}-stopped": create_scenario(find_target, faults.stop_nodes, fault_seconds=6, settle_seconds=19),
            f"{name}-half-cpu": create_scenario(find_target, faults.throttle_node),
            f"{name}-delay": create_scenario(find_target, faults.delay_links, delayed_prefixes=(prefix,)),
            f"{name}-slow-fsync": create_scenario(find_target, faults.delay_syncs, has_disk_faults=True),
        }
    scenarios["applier-lag"] = create_scenario(lambda _: REPLICA_ID, lag_applier, allowed_seconds=0)
    return scenarios


SCENARIOS = create_scenarios()
