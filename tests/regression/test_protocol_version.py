"""Protocol version 1 has no log generations, so its clients would accept abandoned ticks."""

import asyncio

from client import messages
from fixture import TIMEOUT_S, ClusterTest


class ProtocolVersionTest(ClusterTest):
    async def test_version_1_gets_an_error_with_the_remedy_and_no_tick(self):
        arena = await self.create_arena(self.admin)
        token = await self.join(await self.create_link(self.admin, arena, "student"))
        for node_id, path, request in (
            (self.cluster.routers[0], "/v1/view", messages.encode_subscribe(0, 0, token)),
            (self.cluster.gateways[0], "/v1/commands", messages.encode_open_epoch(1, 1, 0, token)),
        ):
            with self.subTest(path):
                socket = await self.connect(node_id, path)
                await socket.send(request[:1] + b"\x01" + request[2:])
                message = await asyncio.wait_for(socket.recv(), TIMEOUT_S)
                self.assertEqual(message[0], messages.CONNECTION_ERROR)
                self.assertEqual(messages.ERROR_NAMES[message[1]], "unsupported_version")
                self.assertRegex(message[2:].decode(), "version=1 .* expected 2. Install the SDK")
                await asyncio.wait_for(socket.wait_closed(), TIMEOUT_S)
