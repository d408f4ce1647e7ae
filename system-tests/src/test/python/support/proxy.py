"""TCP proxies that delay the traffic between nodes."""

import contextlib
import re
import socket
import subprocess
import threading

from support.cluster import LAUNCHER
from support.nodes import is_node_up
from support.waiting import wait_for_result


class ProxyGroup:
    """TCP proxies that forward in each direction only while its event is set, and otherwise delay the bytes."""

    def __init__(self):
        self.request_gate, self.response_gate = threading.Event(), threading.Event()
        self.resume_traffic()

    def block_traffic(self):
        self.request_gate.clear()
        self.response_gate.clear()

    def resume_traffic(self):
        self.request_gate.set()
        self.response_gate.set()

    def add_proxy(self, target_port):
        """Returns the port on which the new proxy listens."""
        listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=self.accept_connections, args=(listener, target_port), daemon=True).start()
        return listener.getsockname()[1]

    def accept_connections(self, listener, target_port):
        while True:
            client = listener.accept()[0]
            try:
                server = socket.create_connection(("127.0.0.1", target_port))
            except OSError:
                client.close()
                continue
            for source, target, gate in ((client, server, self.request_gate), (server, client, self.response_gate)):
                target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.forward_bytes, args=(source, target, gate), daemon=True).start()

    @staticmethod
    def forward_bytes(source, target, gate):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                gate.wait()
                target.sendall(data)
        gate.wait()
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


@contextlib.contextmanager
def run_node_behind_proxies(cluster, node_id, target):
    """Restarts `node_id` so that it reaches `target`, a role or a node id, through the yielded ProxyGroup."""
    proxies = ProxyGroup()
    with open(f"{cluster.directory}/lazyrep.toml") as file:
        config = file.read()
    for node in cluster.get_status()["nodes"]:
        if target in (node["role"], node["id"]) and node["id"] != node_id:
            proxy_port = proxies.add_proxy(node["port"])
            config = re.sub(rf"^port = {node['port']}$", f"port = {proxy_port}", config, flags=re.M)
    config_path = f"{cluster.directory}/{node_id}.toml"
    with open(config_path, "w") as file:
        file.write(config)
    cluster.run_command("cluster", "stop-node", node_id)
    with open(f"{cluster.directory}/logs/{node_id}.log", "a") as log:
        process = subprocess.Popen([LAUNCHER, "node", "--config", config_path, "--id", node_id],
                                   env=cluster.environment, stdout=log, stderr=log)
    try:
        # `status --dir` does not wait for the reply of a node that `cluster` has not started.
        wait_for_result(lambda: is_node_up(cluster, node_id), f"the start of {node_id}")
        if node_id.startswith("replica-"):
            cluster.wait_for_replica(int(node_id.removeprefix("replica-")))
        yield proxies
    finally:
        proxies.resume_traffic()
        process.terminate()
        process.wait(60)
