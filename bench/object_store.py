#!/usr/bin/env python3
"""Measures a cluster that keeps its history in MinIO; see journal/object-store.md.

Needs scripts/build and scripts/install-minio.
"""
import argparse
import contextlib
import json
import multiprocessing
import os
import secrets
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from stored_arenas import Client, measure_call_ms, print_result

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


class Cluster:
    def __init__(self, executable: str, directory: Path, store_table: str) -> None:
        self.executable, self.directory = executable, directory
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        directory.mkdir()
        (directory / "token.key").write_text(secrets.token_hex(32))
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
            (directory / f"{node_id}.toml").write_text(text)

    def __enter__(self) -> "Cluster":
        self.start_nodes(*ROLES)
        return self

    def __exit__(self, *exception: Any) -> None:
        self.kill_nodes(*self.processes)
        shutil.rmtree(self.directory)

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
        while self.list_blob_files():
            time.sleep(1)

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


def measure_history(options: argparse.Namespace, directory: Path, store: StoreServer) -> None:
    backup = str(directory / "backup")
    direct_table = store.format_configuration(f"http://{store.minio_address}")
    with Cluster(options.executable, directory / "first", direct_table) as cluster:
        total_count = 0
        for count in options.arenas // 10, options.arenas - options.arenas // 10:
            total_count += count
            result = {
                "create_s": measure_call_s(create_arenas, cluster, count, options.bodies),
                "evict_s": measure_call_s(cluster.wait_for_eviction),
                "disk_mib": cluster.measure_disk_mib(),
                "restart_s": [measure_recovery(cluster, False) for _ in range(3)],
                "replace_s": [measure_recovery(cluster, True) for _ in range(3)],
            }
            print_result(f"arenas_{total_count}", result)
        print_result("backup_s", measure_call_s(cluster.run_command, "backup", backup))
    with Cluster(options.executable, directory / "second", "") as cluster:
        print_result("restore_s", measure_call_s(cluster.run_command, "restore", backup))


def measure_classes(options: argparse.Namespace, directory: Path, store: StoreServer) -> None:
    """Each run begins with a backlog of archived arenas, which only `uploads` moves."""
    for mode in "no_store", "uploads", "store_down":
        store.fault, store.latency_s = "down", STORE_LATENCY_S
        table = "" if mode == "no_store" else store.format_configuration()
        with Cluster(options.executable, directory / mode, table) as cluster:
            create_arenas(cluster, options.arenas, options.bodies)
            while sum(".record." in path for path in cluster.list_blob_files()) < options.arenas:
                time.sleep(1)
            store.fault = "" if mode == "uploads" else "down"
            request_count = store.request_count
            command = [
                f"{options.executable}-bench",
                "run",
                options.workload,
                f"--report={directory}/report.json",
            ]
            command += ["--url", f"http://{GATEWAY_ADDRESS}", "--token", cluster.create_token("t")]
            output = subprocess.run(command, stdout=subprocess.PIPE, text=True)
            print(output.stdout, flush=True)
            result = {
                "exit_code": output.returncode,
                "store_request_count": store.request_count - request_count,
                "local_file_count": len(cluster.list_blob_files()),
            }
            print_result(mode, result)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    measurements = {"history": measure_history, "joins": measure_joins, "classes": measure_classes}
    parser.add_argument("measurement", choices=measurements)
    parser.add_argument("--arenas", type=int, default=200_000)
    parser.add_argument("--bodies", type=int, default=10)
    parser.add_argument("--workload", default="bench/workloads/class_period.json")
    parser.add_argument("--work-directory", default="/var/tmp")
    parser.add_argument("--store-directory", default="/dev/shm")
    parser.add_argument("--executable", default="build/release/bin/tickarena")
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        directory, store_directory = (
            Path(stack.enter_context(tempfile.TemporaryDirectory(dir=parent)))
            for parent in (options.work_directory, options.store_directory)
        )
        store = stack.enter_context(StoreServer(store_directory))
        measurements[options.measurement](options, directory, store)


if __name__ == "__main__":
    main()
