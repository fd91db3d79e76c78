"""A partition has at most five members, however many sequencers the cluster has."""

import tempfile
import unittest
from pathlib import Path

from client.http_api import send_request
from fixture import BINARY, wait_until
from harness.cluster import Cluster


class MinorityOfSevenTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self):
        directory = Path(self.enterContext(tempfile.TemporaryDirectory(dir="/var/tmp")))
        self.cluster = self.enterContext(Cluster(BINARY, directory, 5, spare_count=2))
        self.cluster.start_nodes(self.cluster.node_ids)

        async def is_redundant():
            return not await self.cluster.find_repair_problem()

        await wait_until(is_redundant)
        self.arena = await self.cluster.api.get_arena(await self.cluster.api.create_arena("a", {}))

    @unittest.expectedFailure
    async def test_arena_survives_the_loss_of_three_sequencers(self):
        api = self.cluster.api
        self.cluster.kill_nodes(self.arena["member_node_ids"][:3])
        path = f"/v1/arenas/{self.arena['id']}/links"
        request = "POST", path, api.admin_token, {"role": "student"}
        self.assertEqual((await send_request(api.gateway_urls[0], *request))[0], 201)
