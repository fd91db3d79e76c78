"""A gateway's further copy of a request does not recreate what was deleted meanwhile."""

import asyncio
import signal

from access_fixture import AccessTest
from fixture import wait_until


class ResentRequestTest(AccessTest):
    async def check_deletion_lasts(self, collection, body, arena=None):
        """The first gateway gets no answer to its creation, and the second one deletes."""
        gateway_ids, sequencer_ids = self.cluster.gateways[:1], self.cluster.sequencers

        async def list_items():
            _, listing = await self.send_to_gateway(1, self.admin, "GET", collection)
            return listing[collection.rsplit("/", 1)[1]]

        self.cluster.delay_links(sequencer_ids, gateway_ids, 0.15)
        creation = asyncio.create_task(self.request(self.admin, "POST", collection, body))
        await wait_until(list_items)
        self.cluster.delay_links(sequencer_ids, gateway_ids, None)
        self.cluster.stop_nodes(gateway_ids)
        (item,) = await list_items()
        target = arena or f"/v1/arenas/{item['id']}"
        leader_id = (await self.send_to_gateway(1, self.admin, "GET", target))[1]["leader_node_id"]
        status, _ = await self.send_to_gateway(
            1, self.admin, "DELETE", f"{collection}/{item['id']}"
        )
        self.assertEqual(status, 204)
        self.cluster.delay_links(set(sequencer_ids) - {leader_id}, gateway_ids, 0)
        self.cluster.kill_nodes([leader_id])
        self.cluster.call_relay("discard_held_bytes")
        self.cluster.delay_links(sequencer_ids, gateway_ids, 0)
        self.cluster.signal_nodes(gateway_ids, signal.SIGCONT)
        status, created = await creation
        self.assertEqual(await list_items(), [])
        self.assertIn((status, created.get("id")), [(201, item["id"]), (504, None)])

    async def test_arena_stays_deleted(self):
        await self.wait_for_redundancy()
        await self.check_deletion_lasts("/v1/arenas", {"name": "a", "scene": {}})

    async def test_experiment_stays_deleted(self):
        arena = await self.create_arena(self.admin)
        await self.connect_student(await self.create_link(self.admin, arena, "student"))
        await self.wait_for_redundancy()
        await self.check_deletion_lasts(
            f"{arena}/experiments", {"name": "a", "last_tick": 1}, arena
        )
