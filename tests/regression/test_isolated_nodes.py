"""A gateway or router that reaches no sequencer for 60 s accepts no token."""

import asyncio
import time

from access_fixture import AccessTest
from client.messages import ERROR_NAMES
from fixture import CONNECTION_ERROR, wait_until

ISOLATION_TIMEOUT_S = 60


class IsolatedNodeTest(AccessTest):
    async def get_map_status(self, token):
        return (await self.send_to_gateway(1, token, "GET", "/v1/cluster"))[0]

    async def test_revoked_users_lose_the_view_and_the_map_but_the_operator_keeps_status(self):
        cluster = self.cluster
        admin = cluster.sign_token(role="admin", sub="eve")
        link = await self.create_link(self.admin, await self.create_arena(self.admin), "student")
        identity = await self.call(link["token"], "POST", "/v1/join")
        view = await self.open_view(identity["token"])
        await view.recv()
        await self.wait_for_redundancy()
        self.assertEqual(await self.get_map_status(admin), 200)

        isolated_at = time.monotonic()
        cluster.partition_nodes([cluster.routers[0], cluster.gateways[1]])
        for subject in "eve", identity["subject"]:
            await self.call(self.admin, "POST", "/v1/revocations", {"subject": subject})
        async with asyncio.timeout(ISOLATION_TIMEOUT_S + 15):
            while (message := await view.recv())[0] != CONNECTION_ERROR:
                pass
        self.assertEqual(ERROR_NAMES[message[1]], "unavailable")
        self.assertGreater(time.monotonic() - isolated_at, ISOLATION_TIMEOUT_S - 5)
        await asyncio.sleep(3)
        self.assertEqual(await self.get_map_status(admin), 503)

        path = cluster.get_configuration_path(cluster.gateways[1])
        exit_code, status = await cluster.run_command("status", "--config", path)
        self.assertEqual((exit_code, status["is_ready"]), (1, False))
        self.assertEqual([node["id"] for node in status["nodes"]], cluster.node_ids)
        self.assertIn("sequencers [1, 2, 3] are unreachable", str(status["problems"]))
        _, status = await cluster.run_command("status", identity["arena_id"], "--config", path)
        self.assertEqual(status["state"], "paused")
        options = "--url", cluster.api.gateway_urls[1], "--token", admin
        _, output = await cluster.run_command("status", *options)
        self.assertIn("none of the sequencers [1, 2, 3]", output["error"]["message"])

        async def has_rejoined():
            status = await self.get_map_status(admin)
            self.assertIn(status, (401, 503))
            return status == 401

        cluster.heal_faults()
        await wait_until(has_rejoined)
        await self.wait_for_cluster()
        await self.expect_revoked(identity["token"])
        await self.connect_student(link)
