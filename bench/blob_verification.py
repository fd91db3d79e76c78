#!/usr/bin/env python3
"""Measures how fast a starting sequencer verifies its blobs; see docs/performance.md."""
import argparse
import multiprocessing
import os
import re
import shutil
import signal
import tempfile
import time
from pathlib import Path

from stored_arenas import Client, Cluster, print_result

CLIENT_COUNT = 4


def create_arenas(address: str, token: str, arena_count: int, body_count: int) -> None:
    client = Client(address, token)
    body = {"name": "Class", "scene": {"kind": "field", "bodies": body_count}}
    for _ in range(arena_count):
        client.send_request("POST", "/v1/arenas", body)


def measure_restart(cluster: Cluster) -> dict[str, float]:
    """Kills one sequencer, which `tickarena up` starts again, after corrupting one of its blobs."""
    node_directory = cluster.directory / "sequencer-1"
    [log_file] = node_directory.glob("*.log")
    [process_id] = [
        process_id
        for process_id in cluster.get_sequencer_ids()
        if "sequencer-1/" in Path(f"/proc/{process_id}/cmdline").read_text()
    ]
    os.kill(process_id, signal.SIGSTOP)
    blob_directory = node_directory / "data/blobs"
    blob = min(blob_directory.glob("1/*/*.scene"), key=lambda path: int(path.stem))
    content = blob.read_bytes()
    blob.write_bytes(content[::-1])
    log_offset = len(log_file.read_text())
    os.kill(process_id, signal.SIGKILL)

    reports: list[tuple[str, str, str]] = []
    while len(reports) < len(list(blob_directory.iterdir())):
        time.sleep(0.05)
        pattern = r"verified (\d+) blobs of (\d+) bytes in (\d+) ms"
        reports = re.findall(pattern, log_file.read_text()[log_offset:])
    cluster.run_command("wait")
    if blob.read_bytes() != content:
        raise RuntimeError(f"{blob} is corrupt although the cluster has recovered")
    file_count = sum(int(report[0]) for report in reports)
    size_gib = sum(int(report[1]) for report in reports) / 2**30
    duration_s = max(int(report[2]) for report in reports) / 1000
    return {
        "file_count": file_count,
        "size_gib": round(size_gib, 3),
        "duration_s": duration_s,
        "s_per_gib": round(duration_s / size_gib, 2),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--arenas", type=int, default=12_000)
    parser.add_argument("--bodies", type=int, default=5_000)
    parser.add_argument("--work-directory", default="/var/tmp")
    parser.add_argument("--executable", default="build/release/bin/tickarena")
    options = parser.parse_args()
    cluster = Cluster(options.executable, Path(tempfile.mkdtemp(dir=options.work_directory)))
    cluster.start()
    try:
        token = cluster.run_command("token", "--role=admin", "--subject=bench")["token"]
        arguments = (cluster.address, token, options.arenas // CLIENT_COUNT, options.bodies)
        with multiprocessing.Pool(CLIENT_COUNT) as pool:
            pool.starmap(create_arenas, [arguments] * CLIENT_COUNT)
        blob_directory = cluster.directory / "sequencer-1/data/blobs"
        while len(list(blob_directory.glob("*/*/*.scene"))) < arguments[2] * CLIENT_COUNT:
            time.sleep(1)
        print_result("verification", measure_restart(cluster))
    finally:
        cluster.stop()
        shutil.rmtree(cluster.directory)


if __name__ == "__main__":
    main()
