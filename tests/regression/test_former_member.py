"""A sequencer that has left a partition keeps none of its blobs."""

import shutil
import tempfile
import unittest
from pathlib import Path

from fixture import BINARY, wait_until
from harness.cluster import Cluster


class FormerMemberTest(unittest.IsolatedAsyncioTestCase):
    async def test_interrupted_removal_continues_after_a_restart(self):
        directory = Path(self.enterContext(tempfile.TemporaryDirectory(dir="/var/tmp")))
        cluster = self.enterContext(Cluster(BINARY, directory, 3, spare_count=1))
        cluster.start_nodes(cluster.node_ids)

        async def is_redundant():
            exit_code, status = await cluster.run_admin_command("status")
            return (
                exit_code == 0
                and len(status["nodes"]) == len(cluster.node_ids)
                and not status["problems"]
            )

        await wait_until(is_redundant)
        await cluster.api.create_arena("arena", {"kind": "empty"})

        def list_scenes():
            return sorted(directory.glob("data-*/blobs/*/*/*.scene"))

        async def is_replicated():
            return len(list_scenes()) >= 3

        await wait_until(is_replicated)
        scene_path = list_scenes()[0]
        node_id = int(scene_path.parents[3].name.removeprefix("data-"))
        shutil.copy(scene_path, directory / "scene")
        await cluster.api.fetch_json("POST", f"/v1/nodes/{node_id}/drain")
        tombstone_path = scene_path.parents[3] / f"log/partition-{int(scene_path.parts[-3]):04}"

        async def is_removed():
            return tombstone_path.exists() and not scene_path.exists()

        await wait_until(is_removed)
        cluster.kill_nodes([node_id])
        # A power loss undoes a deletion that was not synced.
        shutil.copy(directory / "scene", scene_path)
        cluster.start_nodes([node_id])
        await wait_until(is_removed)
