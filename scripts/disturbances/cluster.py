"""A local cluster whose links and disks can become slow while it runs."""

import contextlib
import itertools
import json
import pathlib
import re
import socket
import struct
import subprocess
import tomllib

from support.cluster import Cluster
from support.disks import build_disk_fault_library
from support.nodes import fetch_page, read_config
from support.waiting import wait_for_result

SOURCE_DIRECTORY = pathlib.Path(__file__).parent
# NodePorts.OFFSETS
PORT_OFFSETS = {"dispatcher": 20, "certifier": 52, "replica": 70}
ZONE_COUNT = 3


def get_zone(node_id):
    return f"zone-{(int(node_id.rpartition('-')[2]) - 1) % ZONE_COUNT + 1}"


class DisturbedCluster(Cluster):
    """Has the default settings and JVM options. A link passes through a proxy if the id of either of its nodes starts
    with one of `delayed_prefixes`."""

    def __init__(self, node_counts, settings, delayed_prefixes, has_disk_faults):
        super().__init__(replicas=node_counts["replica"], certifiers=node_counts["certifier"],
                         dispatchers=node_counts["dispatcher"], settings=settings, has_test_defaults=False)
        self.port_offsets = {f"{role}-{index + 1}": PORT_OFFSETS[role] + 2 * index
                             for role, count in node_counts.items() for index in range(count)}
        self.links = [link for link in itertools.permutations(self.port_offsets, 2)
                      if any(node_id.startswith(tuple(delayed_prefixes)) for node_id in link)]
        self.has_disk_faults = has_disk_faults
        self.proxy = None

    def prepare_start(self):
        libraries = [build_disk_fault_library(self)] if self.has_disk_faults else []
        if self.links:
            libraries.append(self.start_proxy())
        self.environment["LD_PRELOAD"] = ":".join(libraries)

    def __exit__(self, *_):
        super().__exit__()
        if self.proxy:
            self.proxy.kill()
            self.proxy.wait()

    def start_proxy(self):
        """Returns the path of the library that redirects the nodes' connections to the proxy."""
        directory = pathlib.Path(self.work_directory)
        program, library, route_directory = directory / "delay_proxy", directory / "redirect_connect.so", directory / "routes"
        subprocess.run(["gcc", "-O2", "-o", program, SOURCE_DIRECTORY / "delay_proxy.c"], check=True)
        subprocess.run(["gcc", "-O2", "-shared", "-fPIC", f'-DROUTE_DIRECTORY="{route_directory}"', "-o", library,
                        SOURCE_DIRECTORY / "redirect_connect.c"], check=True)
        route_directory.mkdir()
        (directory / "delays").write_bytes(bytes(8 * len(self.links)))
        with contextlib.ExitStack() as stack:
            target_ports = {}
            for source, target in self.links:
                listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
                target_port = target_ports[listener.fileno()] = self.port + self.port_offsets[target]
                with open(route_directory / f"{source}-{target_port}", "wb") as route:
                    route.truncate(listener.getsockname()[1])
            arguments = [f"{descriptor}:{port}" for descriptor, port in target_ports.items()]
            # A session of its own gives the proxy the same share of the CPU as a node has.
            self.proxy = subprocess.Popen([program, directory / "delays", *arguments], pass_fds=target_ports,
                                          start_new_session=True)
        return str(library)

    def set_delays(self, get_delay_ms):
        """Delays what each node sends to another by `get_delay_ms(sender_id, receiver_id)`."""
        with open(f"{self.work_directory}/delays", "r+b") as file:
            for source, target in self.links:
                file.write(struct.pack("II", int(1000 * get_delay_ms(source, target)), int(1000 * get_delay_ms(target, source))))

    def list_node_ids(self, role=""):
        return [node_id for node_id in tomllib.loads(read_config(self))["nodes"] if node_id.startswith(role)]

    def find_leader(self):
        """Unlike `get_leader_id`, it starts no JVM beside the nodes that are measured."""
        def list_leaders():
            status = json.loads(fetch_page(self, "dispatcher-1", "/status.json") or "{}")
            return [node["id"] for node in status.get("nodes", []) if node.get("leader")]

        return wait_for_result(list_leaders, "a certifier that leads")[0]

    def find_follower(self):
        leader_id = self.find_leader()
        return next(node_id for node_id in self.list_node_ids("certifier") if node_id != leader_id)

    def assign_zones(self):
        """Distributes the nodes of each role over ZONE_COUNT zones. The running nodes follow their configuration file."""
        new_path = pathlib.Path(self.directory, "lazyrep.toml.new")
        new_path.write_text(re.sub(r"^\[nodes\.(.+)\]$", lambda match: f'{match[0]}\nzone = "{get_zone(match[1])}"',
                                   read_config(self), flags=re.M))
        new_path.replace(new_path.with_suffix(""))

    def list_leader_zone(self):
        zone = get_zone(self.find_leader())
        return [node_id for node_id in self.list_node_ids() if get_zone(node_id) == zone]
