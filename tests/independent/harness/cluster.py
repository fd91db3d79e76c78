"""A cluster of `tickarena node` processes on loopback, linked through the relay."""

import asyncio
import errno
import json
import os
import secrets
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
from pathlib import Path
from urllib.parse import urlsplit

from client.http_api import Api, send_request, sign_token

CLUSTER_ID = "independent"
# Each run has its own loopback addresses, so fixed ports do not collide.
RELAY_PORT, PEER_PORT, CLIENT_PORT = 7101, 7102, 7103
ROLES = "sequencer", "simulator", "router", "gateway"
EXIT_WITH_PARENT = ["setpriv", "--pdeathsig", "KILL"]


def reserve_subnet():
    """Returns a loopback /24 subnet, and the socket that reserves it until it is closed."""
    while True:
        subnet = f"127.{100 + secrets.randbelow(100)}.{secrets.randbelow(256)}"
        try:
            return subnet, socket.create_server((f"{subnet}.254", RELAY_PORT))
        except OSError as error:
            if error.errno != errno.EADDRINUSE:
                raise


class ExistingCluster:
    """A cluster that is known only by its gateways, which others may start and stop."""

    def __init__(self, binary, gateway_urls, admin_token):
        self.binary, self.api = binary, Api(gateway_urls, admin_token)

    async def run_command(self, *arguments, timeout_s=600):
        """Runs `tickarena ARGUMENTS --json` and returns the exit code and the parsed output.

        Kills the process and raises subprocess.TimeoutExpired after `timeout_s`.
        """
        command = [*EXIT_WITH_PARENT, self.binary, *map(str, arguments), "--json"]
        result = await asyncio.to_thread(
            subprocess.run, command, capture_output=True, timeout=timeout_s
        )
        output = (result.stdout or result.stderr or b"null").splitlines()[-1]
        return result.returncode, json.loads(output)

    async def run_admin_command(self, *arguments, **options):
        url, token = self.api.gateway_urls[0], self.api.admin_token
        if url.startswith("https") and (ca_file := os.environ.get("SSL_CERT_FILE")):
            arguments += "--ca-file", ca_file
        return await self.run_command(*arguments, "--url", url, "--token", token, **options)

    async def find_repair_problem(self):
        return (await self.api.fetch_json("GET", "/v1/cluster/redundancy"))["problems"]


class Cluster(ExistingCluster):
    # A subclass's ids, by the name of the attribute that lists a role's nodes.
    replaced_node_ids = {}
    # Without the relay, no link can be delayed or cut.
    has_relayed_links = True
    # The executable of another release, for a subclass that upgrades from it.
    earlier_binary = None

    def __init__(self, binary, directory, member_count, spare_count=0):
        """`spare_count` is the number of sequencers, and of simulators, that can be drained."""
        self.directory = directory
        self.controllers = list(range(1, member_count + 1))
        self.sequencers = list(range(1, member_count + 1 + spare_count))
        self.simulators = list(range(11, 14 + spare_count))
        self.routers, self.gateways = [21, 22], [31, 32]
        for role, node_ids in self.replaced_node_ids.items():
            setattr(self, role, list(node_ids))
        self.minority_size = member_count // 2
        self.subnet, self.subnet_socket = reserve_subnet()
        self.token_key = secrets.token_hex(32).encode()
        self.processes, self.delays, self.unexpected_exits = {}, {}, []
        gateway_urls = [f"http://{self.subnet}.{id}:{CLIENT_PORT}" for id in self.gateways]
        super().__init__(binary, gateway_urls, self.sign_token(role="admin", sub="checker"))

    @property
    def node_ids(self):
        return self.sequencers + self.simulators + self.routers + self.gateways

    def __enter__(self):
        (self.directory / "token.key").write_bytes(self.token_key)
        self.runtime_root = Path(tempfile.mkdtemp(prefix="tickarena-independent-", dir="/dev/shm"))
        self.relay = subprocess.Popen(
            [*EXIT_WITH_PARENT, sys.executable, "-B", Path(__file__).with_name("relay.py")],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        for node_id in self.node_ids:
            self.write_configuration(node_id)
        return self

    def __exit__(self, *exception):
        self.kill_processes(self.processes)
        self.relay.kill()
        self.relay.wait()
        shutil.rmtree(self.runtime_root)
        self.subnet_socket.close()

    def sign_token(self, **claims):
        return sign_token(self.token_key, **{"aud": CLUSTER_ID, **claims})

    def get_node_id(self, url):
        return int(urlsplit(url).hostname.removeprefix(f"{self.subnet}."))

    def get_role(self, node_id):
        return next(role for role in ROLES if node_id in getattr(self, f"{role}s"))

    def get_node_executable(self, node_id):
        return [self.binary]

    def get_data_directory(self, node_id):
        return self.directory / f"data-{node_id}"

    def get_runtime_directory(self, node_id):
        return self.runtime_root / str(node_id)

    def get_configuration_path(self, node_id):
        return self.directory / f"node-{node_id}.toml"

    def write_configuration(self, node_id):
        role = self.get_role(node_id)
        host = f"{self.subnet}.{node_id}"
        controllers = ", ".join(
            f'{{ id = {id}, peer_address = "{self.subnet}.{id}:{RELAY_PORT}" }}'
            for id in self.controllers
        )
        text = f"""
            [node]
            id = {node_id}
            role = "{role}"
            peer_address = "{host}:{RELAY_PORT}"
            peer_listen_address = "{host}:{PEER_PORT if self.has_relayed_links else RELAY_PORT}"
            data_directory = "{self.get_data_directory(node_id)}"
            thread_count = 2
            enable_fault_injection = {json.dumps(role == "simulator")}
            [cluster]
            id = "{CLUSTER_ID}"
            replication_factor = {len(self.controllers)}
            controllers = [{controllers}]
        """
        if role in ("router", "gateway"):
            text += f"""
                [client]
                listen_address = "{host}:{CLIENT_PORT}"
                token_key_file = "token.key"
            """
        self.get_configuration_path(node_id).write_text(text)

    def call_relay(self, *request):
        self.relay.stdin.write(json.dumps(request).encode() + b"\n")
        self.relay.stdin.flush()
        if not self.relay.stdout.readline():
            raise RuntimeError(f"the relay exited during request={request}")

    def start_nodes(self, node_ids, prefix=()):
        for node_id in node_ids:
            if node_id in self.processes:
                continue
            path = self.get_configuration_path(node_id)
            command = [*prefix, *self.get_node_executable(node_id), "node", "--config", path]
            self.get_runtime_directory(node_id).mkdir(mode=0o700, exist_ok=True)
            environment = os.environ | {"RUNTIME_DIRECTORY": self.get_runtime_directory(node_id)}
            with open(self.directory / f"node-{node_id}.log", "ab") as log:
                process = subprocess.Popen(
                    EXIT_WITH_PARENT + command, stdout=log, stderr=log, env=environment
                )
            self.processes[node_id] = process
            if self.has_relayed_links:
                host = f"{self.subnet}.{node_id}"
                self.call_relay("add_node", node_id, process.pid, host, RELAY_PORT, PEER_PORT)

    def kill_processes(self, node_ids):
        processes = {id: self.processes.pop(id) for id in list(node_ids) if id in self.processes}
        for process in processes.values():
            process.kill()
        for node_id, process in processes.items():
            if process.wait() != -signal.SIGKILL:
                self.unexpected_exits.append((node_id, process.returncode))
        return processes

    def kill_nodes(self, node_ids):
        for node_id in self.kill_processes(node_ids):
            self.call_relay("remove_node", node_id)

    def power_off_nodes(self, node_ids):
        """Kills the nodes and deletes their restart markers. Unsynced writes are kept."""
        self.kill_nodes(node_ids)
        for node_id in node_ids:
            shutil.rmtree(self.get_runtime_directory(node_id))

    def collect_exit_code(self, node_id):
        """Returns None while the process runs. After that, the node can be started again."""
        exit_code = self.processes[node_id].poll()
        if exit_code is not None:
            del self.processes[node_id]
            self.call_relay("remove_node", node_id)
        return exit_code

    def signal_nodes(self, node_ids, signal_number):
        for node_id in node_ids:
            if node_id in self.processes:
                self.processes[node_id].send_signal(signal_number)

    def stop_nodes(self, node_ids):
        """Sends SIGSTOP, and returns once the processes have stopped."""
        self.signal_nodes(node_ids, signal.SIGSTOP)
        for process in filter(None, map(self.processes.get, node_ids)):
            if process.returncode is None:
                os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def delay_links(self, sources, destinations, delay_s):
        """Delays one direction. A `delay_s` of None blocks it, and 0 restores it."""
        self.delays.update({(a, b): delay_s for a in sources for b in destinations})
        self.delays = {route: delay for route, delay in self.delays.items() if delay != 0}
        self.call_relay("set_delays", [(*route, delay) for route, delay in self.delays.items()])

    def partition_nodes(self, side, other_side=None, delay_s=None):
        other_side = other_side or [id for id in self.node_ids if id not in side]
        self.delay_links(side, other_side, delay_s)
        self.delay_links(other_side, side, delay_s)

    def heal_faults(self):
        self.delay_links(self.node_ids, self.node_ids, 0)
        self.signal_nodes(self.node_ids, signal.SIGCONT)
        self.start_nodes(self.node_ids)

    async def run_log_command(self, node_id, *arguments):
        path = self.get_configuration_path(node_id)
        return await self.run_command("log", *arguments, "--config", path)

    async def find_repair_problem(self):
        """Returns None if the documented indicators say that all members are repaired."""
        for node_id, process in self.processes.items():
            if process.poll() is not None:
                raise RuntimeError(f"node_id={node_id} exited with code={process.returncode}")
        if self.sequencers != self.controllers:
            return await super().find_repair_problem()
        for node_id in self.sequencers:
            exit_code, partitions = await self.run_log_command(node_id, "status")
            if exit_code or not partitions:
                return f"node_id={node_id}: {partitions}"
            for partition in partitions:
                if partition["problem"] or sorted(partition["voter_ids"]) != self.sequencers:
                    return f"node_id={node_id}: {partition}"
        for url in self.api.gateway_urls:
            status, body = await send_request(url, "GET", "/readyz", "")
            if status != 200:
                return f"{url}/readyz: status={status} body={body!r}"
        nodes = (await self.api.fetch_json("GET", "/v1/cluster"))["nodes"]
        healthy_ids = [node["id"] for node in nodes if node["is_alive"] and not node["is_degraded"]]
        return None if sorted(healthy_ids) == self.node_ids else f"healthy_ids={healthy_ids}"
