#!/usr/bin/env python3
"""Measures a cluster that keeps its history in MinIO; see journal/object-store.md.

Needs scripts/build and scripts/install-minio.
"""
import argparse
import contextlib
import json
import math
import multiprocessing
import os
import resource
import secrets
import shutil
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any

from stored_arenas import Client, measure_call_ms, print_result, read_process_usage

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests/object_store"))
from store_server import StoreServer  # noqa: E402

ROLES = {
    **dict.fromkeys((1, 2, 3), "sequencer"),
    **dict.fromkeys((11, 12, 13), "simulator"),
    **dict.fromkeys((21, 22), "router"),
    **dict.fromkeys((31, 32), "gateway"),
}
SEQUENCER_IDS = 1, 2, 3
GATEWAY_ADDRESS = "127.0.41.31:7001"
CLIENT_COUNT = 48
HIBERNATION_DELAY_MAX_S = 10
STORE_LATENCY_S = 0.05
UPLOAD_DELAY_S = 8
WORKLOAD_OWNER = "workload"
BACKLOG_COUNT_MAX = 20_000
CLASS_MODES = "no_store", "store_down", "uploads"


class Cluster:
    def __init__(self, executable: str, directory: Path, store_table: str) -> None:
        self.executable, self.directory = executable, directory
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        directory.mkdir(exist_ok=True)
        if not (directory / "token.key").exists():
            (directory / "token.key").write_text(secrets.token_hex(32))
        self.write_configurations(store_table)

    def write_configurations(self, store_table: str) -> None:
        controllers = [
            f'{{id = {id}, peer_address = "127.0.41.{id}:7000"}}' for id in SEQUENCER_IDS
        ]
        for node_id, role in ROLES.items():
            text = f"""
                [node]
                id = {node_id}
                role = "{role}"
                peer_address = "127.0.41.{node_id}:7000"
                data_directory = "data-{node_id}"
                thread_count = 4
                [cluster]
                id = "benchmark"
                controllers = [{", ".join(controllers)}]
            """
            if role in ("router", "gateway"):
                text += f'[client]\nlisten_address = "127.0.41.{node_id}:7001"\n'
                text += 'token_key_file = "token.key"\n'
            text += store_table if role == "sequencer" else ""
            (self.directory / f"{node_id}.toml").write_text(text)

    def __enter__(self) -> "Cluster":
        self.start_nodes(*ROLES)
        return self

    def __exit__(self, *exception: Any) -> None:
        self.kill_nodes(*self.processes)

    def start_nodes(self, *node_ids: int) -> None:
        """Returns once the cluster is redundant."""
        for node_id in node_ids:
            command = [self.executable, "node", "--config", f"{self.directory}/{node_id}.toml"]
            environment = {**os.environ, "RUNTIME_DIRECTORY": str(self.directory)}
            with (self.directory / f"{node_id}.log").open("ab") as log:
                self.processes[node_id] = subprocess.Popen(command, env=environment, stderr=log)
        self.run_command("wait")

    def kill_nodes(self, *node_ids: int) -> None:
        for process in map(self.processes.pop, node_ids):
            process.kill()
            process.wait()

    def run_command(self, *arguments: str) -> Any:
        options = ["--config", f"{self.directory}/31.toml", "--json"]
        return json.loads(subprocess.check_output([self.executable, *arguments, *options]))

    def create_token(self, subject: str) -> str:
        return str(self.run_command("token", "--role=admin", f"--subject={subject}")["token"])

    def list_blob_files(self) -> list[str]:
        root = self.directory / "data-1/blobs"
        return [f"{path}/{name}" for path, _, names in os.walk(root) for name in names]

    def wait_for_eviction(self) -> None:
        while any(names for _, _, names in os.walk(self.directory / "data-1/blobs")):
            time.sleep(1)

    def read_cpu_s(self) -> dict[str, float]:
        """Returns the CPU time of the running nodes by role, and of the ended commands."""
        cpu_s = defaultdict(float, command=sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]))
        for node_id, process in self.processes.items():
            cpu_s[ROLES[node_id]] += read_process_usage(process.pid).cpu_s
        return cpu_s

    def measure_memory_mib(self, node_id: int) -> int:
        return read_process_usage(self.processes[node_id].pid).memory_mib

    def measure_disk_mib(self) -> int:
        command = ["du", "-sm", f"{self.directory}/data-1"]
        return int(subprocess.run(command, capture_output=True).stdout.split()[0])


def create_batch(token: str, count: int, body_count: int) -> list[int]:
    client = Client(GATEWAY_ADDRESS, token)
    body = {"name": "Period 3, robotics", "scene": {"kind": "field", "bodies": body_count}}
    arena_ids: list[int] = []
    while len(arena_ids) < count:
        try:
            arena_ids.append(client.send_request("POST", "/v1/arenas", body)["id"])
        except RuntimeError:
            time.sleep(0.1)
    return arena_ids


def create_arenas(cluster: Cluster, count: int, body_count: int) -> list[int]:
    batches = [
        (cluster.create_token(f"t{index}"), len(range(index, count, CLIENT_COUNT)), body_count)
        for index in range(CLIENT_COUNT)
    ]
    with multiprocessing.Pool(CLIENT_COUNT) as pool:
        return [arena_id for ids in pool.starmap(create_batch, batches) for arena_id in ids]


def measure_call_s(function: Callable[..., Any], *arguments: Any) -> float:
    return round(measure_call_ms(function, *arguments) / 1000, 1)


def measure_recovery(cluster: Cluster, erases_disk: bool) -> float:
    cluster.kill_nodes(3)
    if erases_disk:
        for path in cluster.directory.glob("*-3.markers"):
            path.unlink()
        shutil.rmtree(cluster.directory / "data-3")
    # `wait` must not answer from a report that precedes the kill.
    time.sleep(3)
    return measure_call_s(cluster.start_nodes, 3)


def measure_joins(options: argparse.Namespace, directory: Path, store: StoreServer) -> None:
    """Times `arena resume`, which joins, waits for a view, and then for its command's result."""
    with Cluster(options.executable, directory / "first", store.format_configuration()) as cluster:
        arena_ids = list(map(str, create_arenas(cluster, options.arenas, options.bodies)))
        for arena_id in arena_ids:
            cluster.run_command("arena", "pause", arena_id)
        # An awake arena has local blobs only after their recall.
        time.sleep(HIBERNATION_DELAY_MAX_S)
        cluster.wait_for_eviction()
        cluster.kill_nodes(*SEQUENCER_IDS)
        cluster.start_nodes(*SEQUENCER_IDS)
        store.latency_s = STORE_LATENCY_S
        times_ms = [measure_call_ms(cluster.run_command, "arena", "resume", id) for id in arena_ids]
    percentiles = statistics.quantiles(times_ms, n=100, method="inclusive")
    print_result("join_ms", {"p50": percentiles[49], "p99": percentiles[98], "max": max(times_ms)})


def make_direct_cluster(
    options: argparse.Namespace, directory: Path, store: StoreServer
) -> Cluster:
    """Its requests bypass the proxy that injects faults."""
    table = store.format_configuration(f"http://{store.minio_address}")
    return Cluster(options.executable, directory / "first", table)


def add_evicted_arenas(cluster: Cluster, total_count: int, body_count: int) -> int:
    """Returns the number of arenas, which a kept directory may already have above `total_count`."""
    path = cluster.directory / "arena_count"
    count = int(path.read_text()) if path.exists() else 0
    while count < total_count:
        count += len(
            create_arenas(cluster, min(total_count - count, BACKLOG_COUNT_MAX), body_count)
        )
        path.write_text(str(count))
        cluster.wait_for_eviction()
    return count


def measure_history(options: argparse.Namespace, directory: Path, store: StoreServer) -> None:
    with make_direct_cluster(options, directory, store) as cluster:
        for count in options.arenas // 10, options.arenas:
            if add_evicted_arenas(cluster, count, options.bodies) > count:
                continue
            snapshots = (cluster.directory / "data-1/log").glob("partition-*")
            result = {
                "disk_mib": cluster.measure_disk_mib(),
                "snapshot_mib": round(sum(path.stat().st_size for path in snapshots) / 2**20, 1),
                "restart_s": [measure_recovery(cluster, False) for _ in range(3)],
                "restarted_memory_mib": cluster.measure_memory_mib(3),
                "replace_s": [measure_recovery(cluster, True) for _ in range(3)],
                "other_memory_mib": cluster.measure_memory_mib(1),
            }
            print_result(f"arenas_{count}", result)


def measure_command(cluster: Cluster, *arguments: str) -> None:
    start_cpu_s, start_time = cluster.read_cpu_s(), time.monotonic()
    arena_count = cluster.run_command(*arguments)["arena_count"]
    result = {
        "arena_count": arena_count,
        "duration_s": round(time.monotonic() - start_time, 1),
        "cpu_s": {
            role: round(cpu_s - start_cpu_s[role], 1)
            for role, cpu_s in cluster.read_cpu_s().items()
        },
    }
    print_result(arguments[0], result)


def measure_backup(options: argparse.Namespace, directory: Path, store: StoreServer) -> None:
    """Backs up evicted arenas, and restores them into a cluster without a store."""
    with tempfile.TemporaryDirectory(dir=options.work_directory) as scratch_directory:
        backup = f"{scratch_directory}/backup"
        with make_direct_cluster(options, directory, store) as cluster:
            add_evicted_arenas(cluster, options.arenas, options.bodies)
            measure_command(cluster, "backup", backup)
        with Cluster(options.executable, Path(scratch_directory, "second"), "") as cluster:
            measure_command(cluster, "restore", backup)


def run_workload(options: argparse.Namespace, cluster: Cluster, store: StoreServer) -> Any:
    report_path = cluster.directory / "report.json"
    command = [f"{options.executable}-bench", "run", options.workload, f"--report={report_path}"]
    token = cluster.create_token(WORKLOAD_OWNER)
    command += ["--url", f"http://{GATEWAY_ADDRESS}", "--token", token]
    request_count, start_cpu_s = store.request_count, cluster.read_cpu_s()
    report_path.unlink(missing_ok=True)
    subprocess.run(command, stdout=sys.stderr)
    report = json.loads(report_path.read_text())
    groups = report["groups"].values()
    result = {
        "has_passed": report["has_passed"],
        "student_p99_ms": max(group["student_latency_ms"]["p99"] or math.inf for group in groups),
        "commit_p99_ms": report["tick_commit_ms"]["p99"],
        "sequencer_cpu_s": round(cluster.read_cpu_s()["sequencer"] - start_cpu_s["sequencer"], 1),
        "store_request_count": store.request_count - request_count,
        "local_file_count": len(cluster.list_blob_files()),
    }
    # They would tick during the next run.
    client = Client(GATEWAY_ADDRESS, token)
    for arena in cluster.run_command("arena", "list"):
        if arena["owner"] == WORKLOAD_OWNER:
            client.send_request("DELETE", f"/v1/arenas/{arena['id']}")
    return result


def measure_classes(options: argparse.Namespace, directory: Path, store: StoreServer) -> None:
    """Runs the workload beside a backlog of archived arenas, which only `uploads` moves."""
    store.fault, store.latency_s = "down", STORE_LATENCY_S
    results = []
    with Cluster(options.executable, directory / "first", store.format_configuration()) as cluster:
        create_arenas(cluster, options.arenas, options.bodies)
        while sum(".record." in path for path in cluster.list_blob_files()) < options.arenas:
            time.sleep(1)
        for mode in options.modes:
            store.fault = "down"
            cluster.kill_nodes(*SEQUENCER_IDS)
            cluster.write_configurations("" if mode == "no_store" else store.format_configuration())
            cluster.start_nodes(*SEQUENCER_IDS)
            # The backlog must last, so the store returns only once the classes run.
            timer = threading.Timer(UPLOAD_DELAY_S, setattr, (store, "fault", ""))
            if mode == "uploads":
                timer.start()
            results.append((mode, run_workload(options, cluster, store)))
    for mode, result in results:
        print_result(mode, result)


def start_store(stack: contextlib.ExitStack, directory: Path, core_count: int) -> StoreServer:
    """Gives the store the last `core_count` cores, which later processes keep off."""
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[-core_count:])
    store = stack.enter_context(StoreServer(directory))
    os.sched_setaffinity(0, cores[: len(cores) - core_count])
    return store


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    measurements = {
        "history": measure_history,
        "backup": measure_backup,
        "joins": measure_joins,
        "classes": measure_classes,
    }
    parser.add_argument("measurement", choices=measurements)
    parser.add_argument("--arenas", type=int, default=200_000)
    parser.add_argument("--bodies", type=int, default=10)
    parser.add_argument("--workload", default="bench/workloads/class_period.json")
    parser.add_argument("--modes", nargs="+", choices=CLASS_MODES, default=CLASS_MODES)
    parser.add_argument("--store-cores", type=int, default=0, help="0: it shares all cores")
    parser.add_argument("--work-directory", default="/var/tmp")
    parser.add_argument("--store-directory", default="/dev/shm")
    parser.add_argument(
        "--keep",
        metavar="NAME",
        help="keeps the arenas of `history` and `backup` in this subdirectory of both directories",
    )
    parser.add_argument("--executable", default="build/release/bin/tickarena")
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        directory, store_directory = (
            Path(
                parent, options.keep or stack.enter_context(tempfile.TemporaryDirectory(dir=parent))
            )
            for parent in (options.work_directory, options.store_directory)
        )
        directory.mkdir(exist_ok=True)
        store_directory.mkdir(exist_ok=True)
        store = start_store(stack, store_directory, options.store_cores)
        measurements[options.measurement](options, directory, store)


if __name__ == "__main__":
    main()
