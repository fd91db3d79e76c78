#!/usr/bin/env python3
"""Measures the control plane of a cluster from `tickarena up`, and prints JSON lines.

The last line is a summary. Every time that ends with `wait` includes its second of confirmation.
Run it in a network namespace of its own, because it counts all loopback traffic.
"""

import argparse
import collections
import dataclasses
import http.client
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
import urllib.parse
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


def round_figures(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: round_figures(item) for key, item in value.items()}
    return round(value, 2) if isinstance(value, float) else value


def print_result(name: str, **values: Any) -> None:
    print(json.dumps({"name": name, **round_figures(values)}, separators=(",", ":")), flush=True)


def send_request(url: str, token: str, method: str, path: str, body: Any = None) -> tuple[int, Any]:
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(url).netloc, timeout=30)
    try:
        connection.request(
            method, path, body and json.dumps(body), {"Authorization": f"Bearer {token}"}
        )
        response = connection.getresponse()
        return response.status, json.load(response)
    finally:
        connection.close()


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
        self.idle_mb_per_s = 0.0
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

    def issue_token(self, role: str, subject: str) -> str:
        return str(self.run_command("token", f"--role={role}", f"--subject={subject}")["token"])

    def wait_until_redundant(self, name: str, start_time: float) -> float | None:
        """Returns the seconds since `start_time`, or None after a timeout."""
        output = self.run_command("wait", "--timeout-s", "40")
        wait_s = time.monotonic() - start_time
        print_result(name, wait_s=wait_s, output=str(output)[:400])
        return wait_s if output.get("is_redundant") else None

    def measure_idle_cost(self) -> dict[str, Any]:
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
        results = {}
        for name in sorted(rows):
            cores, mibs, link_counts, rates = zip(*rows[name])
            results[name] = {
                "cores": sum(cores),
                "gib": sum(mibs) / 1024,
                "links_mean": sum(link_counts) / len(link_counts),
                "links_max": max(link_counts),
                "kb_per_s_max": max(rates),
            }
            print_result(name, **results[name])
        self.idle_mb_per_s = byte_count / 1e6 / IDLE_DURATION_S
        total = results.pop("total")
        return {
            "idle_cores": total["cores"],
            "idle_gib": total["gib"],
            "idle_mb_per_s": self.idle_mb_per_s,
            "links_max": {name: row["links_max"] for name, row in results.items()},
            "kb_per_s_max": {name: row["kb_per_s_max"] for name, row in results.items()},
        }

    def measure_revocation(self, url: str) -> dict[str, float]:
        """Returns the seconds from the request until every gateway refuses the subject's token.

        `all_nodes_max` is an upper bound for all roles: by then, each has reported a later map.
        """
        admin_token, token = self.issue_token("admin", "bench"), self.issue_token("teacher", "ada")
        nodes = send_request(url, admin_token, "GET", "/v1/cluster")[1]["nodes"]
        gateway_urls = [node["client_url"] for node in nodes if node["role"] == "gateway"]
        start_time = time.monotonic()
        # The response waits for the end of a second, so it does not time the revocation.
        arguments = url, admin_token, "POST", "/v1/revocations", {"subject": "ada"}
        request = threading.Thread(target=send_request, args=arguments)
        request.start()
        for gateway_url in gateway_urls:
            while send_request(gateway_url, token, "GET", "/v1/revocations")[0] != 401:
                if time.monotonic() > start_time + 30:
                    raise SystemExit(f"gateway_url={gateway_url} still accepts a revoked token")
                time.sleep(0.01)
        delays = {"gateways": time.monotonic() - start_time}
        if send_request(url, admin_token, "GET", "/v1/cluster/redundancy")[1]["is_redundant"]:
            delays["all_nodes_max"] = time.monotonic() - start_time
        request.join()
        return delays

    def run_fault(self, name: str) -> dict[str, float | None]:
        """Returns the time after the fault's end, and its traffic relative to the idle traffic."""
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
        recovery_s = self.wait_until_redundant(name, time.monotonic())
        ratios = [rate / self.idle_mb_per_s for rate in self.traffic_mb_per_s or [0]]
        return {"s": recovery_s, "mean": sum(ratios) / len(ratios), "peak": max(ratios)}

    def run_classes(self, count: int, directory: pathlib.Path, url: str) -> dict[str, Any]:
        groups: list[dict[str, object]] = [{**CLASS, "count": count}]
        workload = {"name": "classes", "seed": 1, "duration_s": 14, "warmup_s": 4}
        workload["arena_groups"] = groups
        workload_file = directory / "workload.json"
        workload_file.write_text(json.dumps(workload))
        command = [f"{self.binary}-bench", "run", str(workload_file), "--url", url]
        report_file = directory / "report.json"
        command += ["--token", self.issue_token("admin", "bench"), f"--report={report_file}"]
        subprocess.run(command, cwd=directory, check=False)
        if not report_file.exists():
            return {"has_passed": False}
        report = json.loads(report_file.read_text())
        p99_ms = report["groups"][CLASS["name"]]["student_latency_ms"]["p99"]
        return {"p99_ms": p99_ms, "has_passed": report["has_passed"]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("counts", help="SEQUENCERS,SIMULATORS,ROUTERS,GATEWAYS")
    parser.add_argument("--binary", type=pathlib.Path, default="build/release/bin/tickarena")
    parser.add_argument("--settle-s", type=float, default=15, help="until unused links close")
    parser.add_argument("--classes", type=int, default=0)
    faults = ("zone_freeze", "half_cores", "controller_kill")
    parser.add_argument("--faults", nargs="+", choices=faults, default=[])
    options = parser.parse_args()
    summary: dict[str, Any] = {"counts": options.counts}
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
                url = json.loads(line)["url"]
                print_result("up", ready_s=time.monotonic() - start_time)
                cluster = Cluster(options.binary.resolve(), process.pid)
                summary["start_cpu_s"] = sum(node.read_usage()[0] for node in cluster.nodes)
                summary["start_s"] = cluster.wait_until_redundant("start", start_time)
                time.sleep(options.settle_s)
                summary |= cluster.measure_idle_cost()
                summary["revocation_s"] = cluster.measure_revocation(url)
                # The classes come last, because their arenas keep running after them.
                for fault in options.faults:
                    summary[fault] = cluster.run_fault(fault)
                if options.classes:
                    summary["classes"] = cluster.run_classes(
                        options.classes, pathlib.Path(directory), url
                    )
            finally:
                process.terminate()
                process.wait()
                print_result("summary", **summary)


if __name__ == "__main__":
    main()
