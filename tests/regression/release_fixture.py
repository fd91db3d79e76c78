"""A cluster on the data directories that an earlier release wrote."""

import re
import shutil
import tarfile
import tempfile
import unittest
from pathlib import Path

from backup_fixture import read_files
from fixture import BINARY, REPOSITORY, wait_until
from harness.cluster import Cluster

# The releases' data registers simulators, routers and gateways under other ids than this cluster's.
ABSENT_NODE_PATTERN = re.compile(r"node_id=\d{3} is down")


def install_release_data(cluster, name, node_ids, source_ids=None):
    """Replaces the data directories of the stopped `node_ids` with those of an archive."""
    with tempfile.TemporaryDirectory(dir=cluster.directory) as directory:
        with tarfile.open(REPOSITORY / f"tests/releases/{name}.tar.xz") as archive:
            archive.extractall(directory)
        for source_id, node_id in zip(source_ids or node_ids, node_ids):
            data_directory = cluster.get_data_directory(node_id)
            shutil.rmtree(data_directory, ignore_errors=True)
            shutil.move(f"{directory}/cluster/sequencer-{source_id}/data", data_directory)


async def run_migrate(cluster, node_ids, *arguments):
    paths = map(cluster.get_configuration_path, node_ids)
    return await cluster.run_command("migrate", "--config", *paths, *arguments)


async def migrate_directories(cluster, node_ids, *arguments):
    """Confirms the plan, and returns the command's output."""
    _, plan = await run_migrate(cluster, node_ids, *arguments)
    assert "code" in plan, plan
    exit_code, output = await run_migrate(cluster, node_ids, *arguments, "--confirm", plan["code"])
    assert exit_code == 0, output
    return output


class ReleaseDataTest(unittest.IsolatedAsyncioTestCase):
    SPARE_COUNT = 0

    def setUp(self):
        directory = Path(self.enterContext(tempfile.TemporaryDirectory(dir="/var/tmp")))
        self.cluster = self.enterContext(Cluster(BINARY, directory, 3, self.SPARE_COUNT))

    def extract_archive(self, name):
        with tarfile.open(REPOSITORY / f"tests/releases/{name}.tar.xz") as archive:
            archive.extractall(self.cluster.directory / name)

    def install_data(self, name, node_ids=None, source_ids=None):
        install_release_data(self.cluster, name, node_ids or self.cluster.sequencers, source_ids)

    async def migrate_and_start(self, node_ids=None, *arguments):
        output = await migrate_directories(
            self.cluster, node_ids or self.cluster.sequencers, *arguments
        )
        await self.start_and_wait(self.cluster.node_ids)
        return output

    async def get_refusal(self, node_ids, *arguments):
        exit_code, output = await run_migrate(self.cluster, node_ids, *arguments)
        self.assertEqual(exit_code, 1, output)
        return output["error"]["message"]

    async def check_start_is_refused(self, node_id):
        directory = self.cluster.get_data_directory(node_id)
        expected_files = read_files(directory)
        self.cluster.start_nodes([node_id])

        async def has_exited():
            return self.cluster.collect_exit_code(node_id) is not None

        await wait_until(has_exited)
        log = (self.cluster.directory / f"node-{node_id}.log").read_text()
        self.assertIn("run `tickarena migrate`", log.splitlines()[-1])
        self.assertTrue(read_files(directory) == expected_files)

    async def list_arenas(self):
        listing = await self.cluster.api.fetch_json("GET", "/v1/arenas")
        return {arena["id"]: arena["name"] for arena in listing["arenas"]}

    async def check_replay(self, source):
        exit_code, replay = await self.cluster.run_admin_command("replay", source)
        self.assertEqual(exit_code, 0, replay)
        self.assertGreater(replay["matched_hash_count"], 0)

    async def start_and_wait(self, node_ids):
        self.cluster.start_nodes(node_ids)

        async def are_recovered():
            exit_code, status = await self.cluster.run_admin_command("status")
            return (
                exit_code == 0
                and set(node_ids) <= {node["id"] for node in status["nodes"] if node["is_alive"]}
                and all(map(ABSENT_NODE_PATTERN.fullmatch, status["problems"]))
            )

        await wait_until(are_recovered)
