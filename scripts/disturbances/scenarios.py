"""Scenarios in which nodes fail or become slow under a steady load."""

import contextlib
import dataclasses
from collections.abc import Callable

from disturbances import faults
from disturbances.cluster import DisturbedCluster
from disturbances.driver import WARMUP_SECONDS, Driver
from disturbances.report import Result
from support.nodes import get_process_id
from support.processes import list_backend_pids, pause_processes

# Routing prefers the first replica of a host, so it is the one whose fault matters most.
REPLICA_ID = "replica-1"
APPLIER_LAG_SECONDS = 3
# The time before each fault in which its target is looked up.
PREPARATION_SECONDS = 2


@dataclasses.dataclass(frozen=True)
class FaultScenario:
    """`create_fault(cluster, *node_ids)` disturbs the nodes of `find_targets(cluster)` for `fault_seconds`. The cluster
    then has `settle_seconds` before the next scenario."""

    find_targets: Callable
    create_fault: Callable
    fault_seconds: int = 10
    settle_seconds: int = 5
    allowed_seconds: int = 2
    delayed_prefixes: tuple = ()
    has_disk_faults: bool = False
    has_zones: bool = False
    has_steps: bool = False


def lag_applier(cluster, replica_id):
    [(table_path,)] = cluster.execute("SELECT pg_relation_filepath('orders')", options=f"-clazyrep.replica={replica_id}")
    process_ids = list_backend_pids(get_process_id(cluster, replica_id), table_path, is_agent=True)
    if not process_ids:
        raise RuntimeError(f"no backend of the agent of {replica_id} has opened {table_path}")
    return faults.repeat_pauses(lambda: pause_processes(process_ids), APPLIER_LAG_SECONDS, 0.3)


def create_scenarios():
    restart = dict(fault_seconds=6, settle_seconds=24)
    scenarios = {"none": FaultScenario(lambda _: [], lambda _: contextlib.nullcontext(), settle_seconds=0, allowed_seconds=0)}
    for name, find_targets, prefix, allowed_seconds in [
            ("leader", lambda cluster: [cluster.find_leader()], "certifier-", 2),
            ("follower", lambda cluster: [cluster.find_follower()], "certifier-", 2),
            ("replica", lambda _: [REPLICA_ID], REPLICA_ID, 0)]:
        slow = dict(allowed_seconds=allowed_seconds)
        scenarios |= {
            f"{name}-killed": FaultScenario(find_targets, faults.kill_nodes, **restart),
            f"{name}-stopped": FaultScenario(find_targets, faults.stop_nodes, **restart),
            f"{name}-half-cpu": FaultScenario(find_targets, faults.throttle_node, **slow),
            f"{name}-delay": FaultScenario(find_targets, faults.delay_links, delayed_prefixes=(prefix,), **slow),
        }
        if prefix == "certifier-":
            scenarios[f"{name}-slow-fsync"] = FaultScenario(find_targets, faults.delay_syncs, has_disk_faults=True)
    return scenarios | {
        "applier-lag": FaultScenario(lambda _: [REPLICA_ID], lag_applier, allowed_seconds=0),
        "dispatcher-stopped": FaultScenario(lambda _: ["dispatcher-2"], faults.stop_nodes, **restart),
        "rolling-restart": FaultScenario(DisturbedCluster.list_node_ids, faults.restart_in_turn, fault_seconds=90,
                                         has_steps=True),
        "zone-killed": FaultScenario(DisturbedCluster.list_leader_zone, faults.kill_nodes, has_zones=True, **restart),
        "zone-paused": FaultScenario(DisturbedCluster.list_leader_zone, faults.pause_nodes, settle_seconds=10, has_zones=True),
    }


FAULT_SCENARIOS = create_scenarios()


def measure_faults(cluster, options, rate, scenarios):
    """Runs `scenarios` one after another under one driver process, and yields their Results."""
    duration = 1 + sum(PREPARATION_SECONDS + scenario.fault_seconds + scenario.settle_seconds for scenario in scenarios)
    timeline, end_second = [], 1
    with Driver(cluster, options, "--rate", rate, "--warmup", WARMUP_SECONDS, "--duration", duration) as driver:
        # The first request for the status loads classes in the nodes.
        cluster.find_leader()
        driver.wait_for_first_second()
        for scenario in scenarios:
            start_second = end_second + PREPARATION_SECONDS
            end_second = start_second + scenario.fault_seconds + scenario.settle_seconds
            node_ids = scenario.find_targets(cluster)
            fault = scenario.create_fault(cluster, *node_ids)
            late_seconds = driver.sleep_until(start_second)
            with fault:
                driver.sleep_until(start_second + scenario.fault_seconds)
            driver.sleep_until(end_second)
            notes = [f"started {late_seconds:.1f} s late"] if late_seconds else []
            timeline.append((scenario, ", ".join(node_ids + notes) or "no fault", slice(start_second, end_second)))
        [step] = driver.read_report()["steps"]
    print(f"errors by SQLSTATE: {step['errors']}; unknown outcomes: {step['unknown_outcomes']}")
    for scenario, description, interval in timeline:
        seconds = step["seconds"][interval]
        # A commit whose connection has closed cannot be retried.
        has_only_lost_commits = "dispatcher-" in description and step["failed"] == step["unknown_outcomes"]
        yield Result(description, seconds, scenario.fault_seconds, scenario.allowed_seconds, options.limit_ms,
                     0 if has_only_lost_commits else sum(second["failed"] for second in seconds),
                     has_steps=scenario.has_steps)
