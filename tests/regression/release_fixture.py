"""A cluster on the data directories that an earlier release wrote."""

import re
import shutil
import tarfile
import tempfile
import unittest
from pathlib import Path

from fixture import BINARY, REPOSITORY, wait_until
from harness.cluster import Cluster

# The releases' data registers simulators, routers and gateways under other ids than this cluster's.
ABSENT_NODE_PATTERN = re.compile(r"node_id=\d{3} is down")


class ReleaseDataTest(unittest.IsolatedAsyncioTestCase):
    SPARE_COUNT = 0

    def setUp(self):
        directory = Path(self.enterContext(tempfile.TemporaryDirectory(dir="/var/tmp")))
        self.cluster = self.enterContext(Cluster(BINARY, directory, 3, self.SPARE_COUNT))

    def install_release_data(self, name, node_ids):
        directory = self.cluster.directory / name
        with tarfile.open(REPOSITORY / f"tests/releases/{name}.tar.xz") as archive:
            archive.extractall(directory)
        for source_id, node_id in enumerate(node_ids, 1):
            source_directory = directory / f"cluster/sequencer-{source_id}/data"
            shutil.move(source_directory, self.cluster.get_data_directory(node_id))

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
