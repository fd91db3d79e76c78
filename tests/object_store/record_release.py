"""For scripts/record-release-data: records a cluster with an evicted arena and a disabled key.

Usage: record_release.py EXECUTABLE ARCHIVE
"""

import asyncio
import json
import secrets
import sys
import tarfile
import tempfile
from pathlib import Path

from fixture import wait_until
from harness.cluster import Cluster
from store_server import StoreServer


def add_store(cluster, store):
    for node_id in cluster.sequencers:
        with cluster.get_configuration_path(node_id).open("a") as file:
            file.write(store.format_configuration())


async def check_command(run, *arguments):
    exit_code, output = await run(*arguments)
    assert exit_code == 0, output
    return output


async def start_cluster(cluster):
    cluster.start_nodes(cluster.node_ids)
    await check_command(cluster.run_admin_command, "wait")


async def list_key_states(cluster):
    path = cluster.get_configuration_path(1)
    rows = await check_command(cluster.run_command, "key", "list", "--config", path)
    return {row["fingerprint"]: row["state"] for row in rows}


async def record_cluster(cluster, store):
    key_path = cluster.directory / "token.key"
    key_path.write_text(f"{cluster.token_key.decode()}\n{secrets.token_hex(32)}\n")
    add_store(cluster, store)
    await start_cluster(cluster)
    _, fingerprint = await check_command(cluster.run_command, "key", "fingerprint", key_path)
    path = cluster.get_configuration_path(1)
    await check_command(cluster.run_command, "key", "disable", fingerprint, "--config", path)
    run = cluster.run_admin_command
    arena_id = (await check_command(run, "arena", "create", "Evicted"))["id"]
    for action in "lock", "reset", "pause":
        await check_command(run, "arena", action, arena_id)
    await check_command(run, "experiment", "save", arena_id, "Recorded")
    replay = await check_command(run, "replay", f"{arena_id}:1")

    async def is_evicted():
        return store.list_keys(arena_id) and not any(
            path.is_file() for path in cluster.directory.glob("data-*/blobs/**/*")
        )

    await wait_until(is_evicted)
    expected = {"arena_id": arena_id, "replay": replay, "keys": await list_key_states(cluster)}
    (cluster.directory / "expected.json").write_text(json.dumps(expected))


def main(executable, archive_path):
    with tempfile.TemporaryDirectory(dir="/var/tmp") as name:
        directory = Path(name)
        with StoreServer(directory) as store, Cluster(Path(executable), directory, 3) as cluster:
            asyncio.run(record_cluster(cluster, store))
        with tarfile.open(archive_path, "w:xz", preset=1) as archive:
            for member in "data-1", "data-2", "data-3", "minio", "token.key", "expected.json":
                archive.add(directory / member, member)


if __name__ == "__main__":
    main(*sys.argv[1:])
