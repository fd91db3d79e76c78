"""Full disks keep the hashes of an arena's newest ticks out of the log, so an import omits them."""

import tempfile
import unittest
from pathlib import Path

from client.http_api import send_request
from fixture import BINARY, TIMEOUT_S, wait_until
from harness.cluster import Cluster
from small_disks import fill_disks, free_disks, mount_small_disks


class PausedExportTest(unittest.IsolatedAsyncioTestCase):
    def setUp(self):
        directory = Path(self.enterContext(tempfile.TemporaryDirectory(dir="/var/tmp")))
        self.cluster = self.enterContext(Cluster(BINARY, directory, 3))

    async def wait_for_success(self, *arguments):
        outputs = []

        async def has_succeeded():
            exit_code, output = await self.cluster.run_admin_command(*arguments)
            outputs.append(output)
            return exit_code == 0

        await wait_until(has_succeeded)
        return outputs[-1]

    async def wait_for_state(self, arena_id, expected_state):
        async def has_expected_state():
            arena = await self.wait_for_success("arena", "show", arena_id)
            return arena["state"] == expected_state

        await wait_until(has_expected_state)

    async def test_export_fails_until_the_disks_have_space(self):
        cluster, api = self.cluster, self.cluster.api
        directories = list(map(cluster.get_data_directory, cluster.sequencers))
        mount_small_disks(self, directories)
        cluster.start_nodes(cluster.node_ids)
        await self.wait_for_success("wait", "--timeout-s", 3)
        arena_id = await api.create_arena("a", {})
        await self.wait_for_success("arena", "keep-running", arena_id)
        await self.wait_for_state(arena_id, "live")
        fill_disks(directories)
        await self.wait_for_state(arena_id, "paused")

        path = cluster.directory / "whole.experiment"
        arguments = "arena", "export", arena_id, path

        async def has_written_file():
            exit_code, output = await cluster.run_admin_command(*arguments)
            self.assertEqual(exit_code, 1, output)
            return "may lack acknowledged commands" in output["error"]["message"]

        await wait_until(has_written_file)
        last_tick = (await self.wait_for_success("replay", path))["last_tick"]
        target = f"/v1/arenas/{arena_id}/file"
        status, _ = await send_request(
            api.gateway_urls[0], "GET", target, api.admin_token, None, TIMEOUT_S
        )
        self.assertEqual(status, 503)

        free_disks(directories)
        await self.wait_for_success(*arguments)
        imported = await self.wait_for_success("experiment", "import", path)
        self.assertGreater(imported["last_tick"], last_tick)
