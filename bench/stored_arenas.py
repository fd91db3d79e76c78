#!/usr/bin/env python3
"""Measures a `tickarena up` cluster that stores many unused arenas; see docs/storage.md."""
import argparse
import http.client
import json
import multiprocessing
import os
import random
import shutil
import signal
import statistics
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any, NamedTuple

OWNER_COUNT = 32


class ProcessUsage(NamedTuple):
    cpu_s: float
    memory_mib: int


def read_process_usage(process_id: int) -> ProcessUsage:
    fields = Path(f"/proc/{process_id}/stat").read_text().rsplit(")", 1)[1].split()
    return ProcessUsage(
        (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"),
        round(int(fields[21]) * os.sysconf("SC_PAGE_SIZE") / 2**20),
    )


class Cluster:
    def __init__(self, executable: str, directory: Path) -> None:
        self.executable = executable
        self.directory = directory

    def start(self) -> None:
        self.process = subprocess.Popen(
            [self.executable, "up", "--data-directory", str(self.directory), "--port=0", "--json"],
            stdout=subprocess.PIPE,
        )
        assert self.process.stdout is not None
        self.address: str = json.loads(self.process.stdout.readline())["url"].split("/")[2]

    def stop(self) -> None:
        self.process.send_signal(signal.SIGINT)
        self.process.wait()

    def run_command(self, *arguments: str) -> Any:
        return json.loads(
            subprocess.check_output(
                [self.executable, *arguments, "--data-directory", str(self.directory), "--json"]
            )
        )

    def get_sequencer_ids(self) -> list[int]:
        children = [
            child
            for task in Path(f"/proc/{self.process.pid}/task").iterdir()
            for child in (task / "children").read_text().split()
        ]
        return [
            int(child)
            for child in children
            if "sequencer-" in Path(f"/proc/{child}/cmdline").read_text()
        ]

    def measure_sequencers(self) -> dict[str, float]:
        """Returns the largest resident memory and the mean CPU use of a sequencer."""

        def get_cpu_s() -> float:
            return statistics.mean(read_process_usage(id).cpu_s for id in process_ids)

        process_ids = self.get_sequencer_ids()
        start_cpu_s = get_cpu_s()
        time.sleep(5)
        return {
            "memory_mib": max(read_process_usage(id).memory_mib for id in process_ids),
            "cores": round((get_cpu_s() - start_cpu_s) / 5, 3),
        }


class Client:
    def __init__(self, address: str, token: str) -> None:
        self.connection = http.client.HTTPConnection(address)
        self.headers = {"Authorization": f"Bearer {token}"}

    def send_request(self, method: str, path: str, body: Any = None) -> Any:
        self.connection.request(method, path, body and json.dumps(body), self.headers)
        response = self.connection.getresponse()
        result = json.loads(response.read() or "null")
        if response.status >= 300:
            raise RuntimeError(f"{method} {path}: {result}")
        return result


def create_arenas(address: str, token: str, count: int) -> list[int]:
    client = Client(address, token)
    body = {"name": "Period 3, robotics", "scene": {"kind": "field", "bodies": 10}}
    return [client.send_request("POST", "/v1/arenas", body)["id"] for _ in range(count)]


def measure_call_ms(function: Any, *arguments: Any) -> float:
    start = time.monotonic()
    function(*arguments)
    return round((time.monotonic() - start) * 1000, 1)


def summarize_times(times_ms: list[float]) -> dict[str, float]:
    return {"p50_ms": statistics.median_high(times_ms), "max_ms": max(times_ms)}


def count_records(cluster: Cluster) -> int:
    return sum(
        ".record." in name
        for _, _, names in os.walk(cluster.directory / "sequencer-1")
        for name in names
    )


def print_result(name: str, value: Any) -> None:
    print(json.dumps({name: value}), flush=True)


def measure_restart(cluster: Cluster, name: str) -> None:
    cluster.stop()
    print_result(f"{name}_restart_ms", measure_call_ms(cluster.start))
    time.sleep(5)
    print_result(f"{name}_sequencer", cluster.measure_sequencers())


def run_benchmark(cluster: Cluster, arena_count: int) -> None:
    measure_restart(cluster, "empty")
    # Admins, because a teacher account owns at most 200 arenas.
    tokens = [
        cluster.run_command("token", "--role=admin", f"--subject=t{index}")["token"]
        for index in range(OWNER_COUNT)
    ]
    start = time.monotonic()
    with multiprocessing.Pool(OWNER_COUNT) as pool:
        batches = pool.starmap(
            create_arenas,
            [(cluster.address, token, arena_count // OWNER_COUNT) for token in tokens],
        )
    arena_ids = [arena_id for batch in batches for arena_id in batch]
    print_result("creations_per_s", round(len(arena_ids) / (time.monotonic() - start)))
    while count_records(cluster) < len(arena_ids):
        time.sleep(2)
    print_result("archived_after_s", round(time.monotonic() - start))
    print_result("archived_sequencer", cluster.measure_sequencers())
    measure_restart(cluster, "stored")
    snapshots = (cluster.directory / "sequencer-1/data/log").glob("partition-*")
    print_result("snapshot_bytes", [snapshot.stat().st_size for snapshot in snapshots])

    teacher_token = cluster.run_command("token", "--role=teacher", "--subject=other")["token"]
    admin, other_owner = Client(cluster.address, tokens[0]), Client(cluster.address, teacher_token)
    for name, client in (("list_page", admin), ("list_owner_without_arenas", other_owner)):
        print_result(
            name,
            summarize_times(
                [measure_call_ms(client.send_request, "GET", "/v1/arenas") for _ in range(50)]
            ),
        )
    print_result("list_all_ms", measure_call_ms(cluster.run_command, "arena", "list"))
    sample = random.sample(arena_ids, 120)
    print_result(
        "inspect_archived",
        summarize_times(
            [
                measure_call_ms(admin.send_request, "GET", f"/v1/arenas/{arena_id}")
                for arena_id in sample[20:]
            ]
        ),
    )
    print_result(
        "first_command_archived",
        summarize_times(
            [
                measure_call_ms(cluster.run_command, "arena", "pause", str(arena_id))
                for arena_id in sample[:20]
            ]
        ),
    )
    for name in ("first_backup_ms", "second_backup_ms"):
        print_result(
            name, measure_call_ms(cluster.run_command, "backup", str(cluster.directory / "backup"))
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--arenas", type=int, default=100_000)
    parser.add_argument("--work-directory", default="/var/tmp")
    parser.add_argument("--executable", default="build/release/bin/tickarena")
    options = parser.parse_args()
    cluster = Cluster(options.executable, Path(tempfile.mkdtemp(dir=options.work_directory)))
    cluster.start()
    try:
        run_benchmark(cluster, options.arenas)
    finally:
        cluster.stop()
        shutil.rmtree(cluster.directory)


if __name__ == "__main__":
    main()
