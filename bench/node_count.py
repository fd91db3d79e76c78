#!/usr/bin/env python3
"""Measures the control plane of a cluster from `tickarena up`, and prints JSON lines.

Run it in a network namespace of its own, because it counts all loopback traffic.
"""

import argparse
import collections
import dataclasses
import json
import os
import pathlib
import re
import signal
import subprocess
import tempfile
import threading
import time
import tomllib
from typing import Any

ROLES = ("sequencer", "simulator", "router", "gateway")
CONTROLLER_IDS = (1, 2, 3)
IDLE_DURATION_S = 5
CLASS = {
    "name": "classes",
    "scene": {"kind": "field", "bodies": 300},
    "students": 28,
    "spectators": 2,
    "commands_per_s": 8,
}


@dataclasses.dataclass
class Node:
    node_id: int
    role: str
    zone: str
    process_id: int
    config_file: str

    def read_usage(self) -> tuple[float, float]:
        """Returns the CPU time in seconds, and the anonymous resident memory in MiB."""
        directory = pathlib.Path(f"/proc/{self.process_id}")
        fields = (directory / "stat").read_text().rpartition(")")[2].split()
        _, resident, shared = map(int, (directory / "statm").read_text().split()[:3])
        return (
            (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"),
            (resident - shared) * os.sysconf("SC_PAGESIZE") / 2**20,
        )

    def set_affinity(self, cpus: list[int]) -> None:
        for thread_id in os.listdir(f"/proc/{self.process_id}/task"):
            os.sched_setaffinity(int(thread_id), cpus)


def print_result(name: str, **values: Any) -> None:
    values = {key: round(v, 2) if isinstance(v, float) else v for key, v in values.items()}
    print(json.dumps({"name": name, **values}), flush=True)


def read_loopback_bytes() -> int:
    return int(pathlib.Path("/proc/net/dev").read_text().partition("lo:")[2].split()[0])


def read_sockets() -> dict[int, dict[str, int]]:
    """Returns the bytes sent and received on each connection, by process id."""
    sockets: dict[int, dict[str, int]] = collections.defaultdict(dict)
    output = subprocess.check_output(["ss", "-tinpHO", "state", "established"], text=True)
    for line in output.splitlines():
        if process := re.search(r"pid=(\d+)", line):
            counts = re.findall(r"bytes_(?:sent|received):(\d+)", line)
            sockets[int(process[1])][" ".join(line.split()[2:4])] = sum(map(int, counts))
    return sockets


class Cluster:
    def __init__(self, binary: pathlib.Path, parent_id: int) -> None:
        self.binary = binary
        self.nodes = []
        for process_id in map(int, subprocess.check_output(["pgrep", f"-P{parent_id}"]).split()):
            path = pathlib.Path(f"/proc/{process_id}/cmdline").read_text().split("\0")[3]
            node = tomllib.loads(pathlib.Path(path).read_text())["node"]
            role = "controller" if node["id"] in CONTROLLER_IDS else node["role"]
            self.nodes.append(Node(node["id"], role, node["zone"], process_id, path))
        self.gateway = next(node for node in self.nodes if node.role == "gateway")
        self.traffic_mb_per_s: list[float] = []
        threading.Thread(target=self.sample_traffic, daemon=True).start()

    def sample_traffic(self) -> None:
        while True:
            start_time, byte_count = time.monotonic(), read_loopback_bytes()
            time.sleep(1)
            rate = (read_loopback_bytes() - byte_count) / (time.monotonic() - start_time)
            self.traffic_mb_per_s.append(rate / 1e6)

    def run_command(self, *arguments: str) -> Any:
        command = [str(self.binary), *arguments, "--config", self.gateway.config_file, "--json"]
        return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)

    def wait_until_redundant(self, name: str, start_time: float) -> None:
        output = self.run_command("wait", "--timeout-s", "40")
        wait_s = time.monotonic() - start_time
        rates, self.traffic_mb_per_s = self.traffic_mb_per_s or [0], []
        print_result(
            name,
            wait_s=wait_s,
            mean_mb_per_s=sum(rates) / len(rates),
            peak_mb_per_s=max(rates),
            output=str(output)[:400],
        )

    def measure_idle_cost(self) -> None:
        socket_time, first_sockets = time.monotonic(), read_sockets()
        usage_time, first_usage = time.monotonic(), [node.read_usage() for node in self.nodes]
        byte_count = read_loopback_bytes()
        time.sleep(IDLE_DURATION_S)
        byte_count = read_loopback_bytes() - byte_count
        usage_s, usage = time.monotonic() - usage_time, [node.read_usage() for node in self.nodes]
        socket_s, sockets = time.monotonic() - socket_time, read_sockets()
        rows = collections.defaultdict(list)
        for node, (first_cpu_s, _), (cpu_s, mib) in zip(self.nodes, first_usage, usage):
            links, first_links = sockets[node.process_id], first_sockets[node.process_id]
            kb = sum(count - first_links.get(key, 0) for key, count in links.items()) / 1e3
            for name in (node.role, "total"):
                rows[name].append(((cpu_s - first_cpu_s) / usage_s, mib, len(links), kb / socket_s))
        for name in sorted(rows):
            cores, mibs, link_counts, rates = zip(*rows[name])
            print_result(
                name,
                cores=sum(cores),
                gib=sum(mibs) / 1024,
                links_mean=sum(link_counts) / len(link_counts),
                links_max=max(link_counts),
                kb_per_s_max=max(rates),
            )
        print_result("idle", mb_per_s=byte_count / 1e6 / IDLE_DURATION_S)

    def run_fault(self, name: str) -> None:
        self.traffic_mb_per_s = []
        if name == "zone_freeze":
            nodes = [node for node in self.nodes if node.zone == "zone-2"]
            for signal_number, duration_s in ((signal.SIGSTOP, 3), (signal.SIGCONT, 0)):
                for node in nodes:
                    os.kill(node.process_id, signal_number)
                time.sleep(duration_s)
        elif name == "controller_kill":
            leader_id = self.run_command("status")["partitions"][0]["leader_node_id"]
            leader = next(node for node in self.nodes if node.node_id == leader_id)
            # `up` starts it again.
            os.kill(leader.process_id, signal.SIGKILL)
            self.nodes.remove(leader)
        else:
            cpus = sorted(os.sched_getaffinity(0))
            for cpu_count, duration_s in ((len(cpus) // 2, 10), (len(cpus), 0)):
                for node in self.nodes:
                    node.set_affinity(cpus[:cpu_count])
                time.sleep(duration_s)
        self.wait_until_redundant(name, time.monotonic())

    def run_classes(self, count: int, directory: pathlib.Path, url: str, token: str) -> None:
        groups: list[dict[str, object]] = [{**CLASS, "count": count}]
        workload = {"name": "classes", "seed": 1, "duration_s": 14, "warmup_s": 4}
        workload["arena_groups"] = groups
        workload_file = directory / "workload.json"
        workload_file.write_text(json.dumps(workload))
        command = [f"{self.binary}-bench", "run", str(workload_file), "--url", url]
        command += ["--token", token, f"--report={directory}/report.json"]
        subprocess.run(command, cwd=directory, check=False)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("counts", help="SEQUENCERS,SIMULATORS,ROUTERS,GATEWAYS")
    parser.add_argument("--binary", type=pathlib.Path, default="build/release/bin/tickarena")
    parser.add_argument("--settle-s", type=float, default=15, help="until unused links close")
    parser.add_argument("--classes", type=int, default=0)
    faults = ("zone_freeze", "half_cores", "controller_kill")
    parser.add_argument("--faults", nargs="+", choices=faults, default=[])
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        command = [options.binary, "up", "--json", "--port=0", f"--data-directory={directory}/up"]
        command += [f"--{role}s={count}" for role, count in zip(ROLES, options.counts.split(","))]
        start_time = time.monotonic()
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            try:
                assert process.stdout is not None
                line = process.stdout.readline()
                if not line:
                    raise SystemExit(f"`tickarena up` ended with exit_code={process.wait()}")
                summary = json.loads(line)
                print_result("up", ready_s=time.monotonic() - start_time)
                cluster = Cluster(options.binary.resolve(), process.pid)
                cluster.wait_until_redundant("start", start_time)
                time.sleep(options.settle_s)
                cluster.measure_idle_cost()
                if options.classes:
                    url = summary["url"]
                    token = cluster.run_command("token", "--role=admin", "--subject=bench")["token"]
                    cluster.run_classes(options.classes, pathlib.Path(directory), url, token)
                for fault in options.faults:
                    cluster.run_fault(fault)
            finally:
                process.terminate()


if __name__ == "__main__":
    main()
