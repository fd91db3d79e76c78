#!/usr/bin/env python3
"""Grows a cluster from `tickarena up`, wakes its arenas, shrinks it, and prints JSON lines."""

import argparse
import collections
import contextlib
import json
import pathlib
import re
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from typing import Any

from node_count import Cluster, print_result

PARTITION_ID_LIMIT = 10_000
FIRST_ADDED_NODE_ID = 1001
ARENAS_PER_OWNER = 2
# Exceeds the time between two rounds of moves, and their handovers.
SETTLE_DURATION_S = 15
WAKE_TIMEOUT_S = 90


def call_api(url: str, token: str, body: object = None) -> Any:
    data = None if body is None else json.dumps(body).encode()
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    with urllib.request.urlopen(urllib.request.Request(url, data, headers)) as response:
        return json.loads(response.read() or "null")


@contextlib.contextmanager
def run_process(*command: object) -> Iterator["subprocess.Popen[bytes]"]:
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE) as process:
        try:
            yield process
        finally:
            process.terminate()


def write_added_config(cluster: Cluster, directory: pathlib.Path, index: int) -> pathlib.Path:
    node_id = FIRST_ADDED_NODE_ID + index
    text = pathlib.Path(cluster.nodes[index % 3].config_file).read_text()
    text = re.sub(r"(?m)^\[metrics\]\n(.+\n)*", "", text)
    other_tables, header, text = text.partition("[node]")
    for key, value in (
        ("id", node_id),
        ("peer_address", f"127.0.0.1:{20_000 + node_id}"),
        ("data_directory", f"{directory}/{node_id}"),
        ("log_level", "error"),
    ):
        text = re.sub(rf"(?m)^{key} = .*", f"{key} = {json.dumps(value)}", text, count=1)
    path = directory / f"{node_id}.toml"
    path.write_text(other_tables + header + text)
    return path


def wait_for_leaders(cluster: Cluster) -> tuple[dict[int, int], float]:
    """Returns each partition's leader once none changes, and the time of the last change."""
    leader_ids: dict[int, int] = {}
    change_time = time.monotonic()
    while time.monotonic() < change_time + SETTLE_DURATION_S:
        time.sleep(1)
        partitions = cluster.run_command("status")["partitions"]
        current_ids = {row["id"]: row["leader_node_id"] for row in partitions}
        if current_ids != leader_ids:
            leader_ids, change_time = current_ids, time.monotonic()
    return leader_ids, change_time


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=pathlib.Path, default="build/release/bin/tickarena")
    parser.add_argument("--partitions", type=int, default=120)
    parser.add_argument("--sequencers", type=int, default=30)
    parser.add_argument("--arenas", type=int, default=600)
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        directory = pathlib.Path(stack.enter_context(tempfile.TemporaryDirectory()))
        arguments = f"--data-directory={directory}/up", f"--partitions={options.partitions}"
        up = stack.enter_context(
            run_process(options.binary, "up", "--json", "--port=0", *arguments)
        )
        assert up.stdout is not None
        url = json.loads(up.stdout.readline())["url"].rstrip("/") + "/v1/arenas"
        cluster = Cluster(options.binary.resolve(), up.pid)
        cluster.nodes.sort(key=lambda node: node.node_id)
        cluster.run_command("wait")
        arena_ids = []
        for index in range(options.arenas):
            if index % ARENAS_PER_OWNER == 0:
                token = cluster.run_command("token", "--role=admin", f"--subject={index}")["token"]
            body = {"name": "class", "scene": {"kind": "field", "bodies": 10}}
            arena_ids.append(call_api(url, token, body)["id"])

        def count_ticking_arenas() -> int:
            """Wakes a tenth of the arenas at a time, so that few cores suffice."""
            count = 0
            for batch in (arena_ids[index::10] for index in range(10)):
                ticks = {id: call_api(f"{url}/{id}", token)["tick"] for id in batch}
                for arena_id in batch:
                    call_api(f"{url}/{arena_id}/settings", token, {"keeps_running": True})
                deadline = time.monotonic() + WAKE_TIMEOUT_S
                while ticks and time.monotonic() < deadline:
                    time.sleep(0.5)
                    for arena_id, tick in list(ticks.items()):
                        if call_api(f"{url}/{arena_id}", token)["verified_tick"] > tick:
                            call_api(f"{url}/{arena_id}/settings", token, {"keeps_running": False})
                            del ticks[arena_id]
                            count += 1
            return count

        start_time = time.monotonic()
        for index in range(options.sequencers - 3):
            path = write_added_config(cluster, directory, index)
            stack.enter_context(run_process(options.binary, "node", "--config", path))
        leader_ids, end_time = wait_for_leaders(cluster)
        counts = collections.Counter(leader_ids[id % PARTITION_ID_LIMIT] for id in arena_ids)
        print_result(
            "growth",
            duration_s=end_time - start_time,
            even_share=options.arenas / options.sequencers,
            arenas_by_leader=sorted(counts.values()),
            ticking_arena_count=count_ticking_arenas(),
        )
        start_time = time.monotonic()
        for index in range(options.sequencers - 3):
            cluster.run_command("drain", "--no-wait", str(FIRST_ADDED_NODE_ID + index))
        leader_ids, end_time = wait_for_leaders(cluster)
        print_result(
            "shrinkage",
            duration_s=end_time - start_time,
            leader_ids=sorted(set(leader_ids.values())),
            ticking_arena_count=count_ticking_arenas(),
        )


if __name__ == "__main__":
    main()
