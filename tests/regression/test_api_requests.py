"""Requests that a gateway repeats, counts or refuses."""

import asyncio
import hmac
import json
from urllib.parse import urlsplit

from access_fixture import AccessTest
from client.http_api import encode_base64
from fixture import wait_until


class RepetitionTest(AccessTest):
    async def send_with_lost_response(self, arena, target, body, is_applied, send_other_requests):
        """Makes gateway 0 repeat a committed request after `send_other_requests`."""
        cluster = self.cluster
        await self.wait_for_redundancy()
        leader_id = (await self.call(self.admin, "GET", arena))["leader_node_id"]
        cluster.delay_links(cluster.sequencers, cluster.gateways[:1], 0.15)
        request = asyncio.create_task(self.request(self.admin, "POST", target, body))

        async def is_committed():
            return is_applied(await self.inspect_arena(arena))

        await wait_until(is_committed)
        cluster.delay_links(cluster.sequencers, cluster.gateways[:1], None)
        await send_other_requests()
        cluster.kill_nodes([leader_id])
        cluster.call_relay("discard_held_bytes")
        cluster.heal_faults()
        self.assertIn((await request)[0], (200, 204, 504))
        await self.wait_for_redundancy()

    async def inspect_arena(self, arena):
        return (await self.send_to_gateway(1, self.admin, "GET", arena))[1]

    async def test_repeated_action_is_saved_once_after_many_others(self):
        arena = await self.create_arena(self.admin)
        target, body = f"{arena}/actions", {"action": "lock_spawning"}

        async def send_actions():
            saved_count = 0
            while saved_count < 22:
                status, _ = await self.send_to_gateway(1, self.admin, "POST", target, body)
                self.assertIn(status, (200, 503))
                saved_count += status == 200

        await self.call(self.admin, "POST", f"{arena}/settings", {"keeps_running": True})
        await self.send_with_lost_response(
            arena,
            target,
            body,
            lambda description: description["command_count"] == 1,
            lambda: asyncio.gather(*(send_actions() for _ in range(12))),
        )
        self.assertEqual((await self.inspect_arena(arena))["command_count"], 1 + 12 * 22)

    async def test_repeated_settings_do_not_undo_later_ones(self):
        arena = await self.create_arena(self.admin)
        target = f"{arena}/settings"
        await self.send_with_lost_response(
            arena,
            target,
            {"keeps_running": True},
            lambda description: description["keeps_running"],
            lambda: self.send_to_gateway(1, self.admin, "POST", target, {"keeps_running": False}),
        )
        self.assertFalse((await self.inspect_arena(arena))["keeps_running"])


class InputTest(AccessTest):
    async def test_repeated_field_is_refused(self):
        for body, name in [
            (b'{"name": "a", "name": "b", "scene": {}}', "name"),
            (b'{"name": "a", "scene": {"kind": "field", "bodies": 5, "bodies": 6}}', "bodies"),
        ]:
            status, response = await self.request(self.admin, "POST", "/v1/arenas", body)
            self.assertEqual(status, 400)
            self.assertEqual(response["error"]["message"], f"field={name} is repeated")

    async def test_token_type_must_be_a_string(self):
        payload = self.admin.split(".")[1].encode()
        for token_type, expected_error in [("JWT", None), (["logout+jwt"], "unauthenticated")]:
            header = json.dumps({"alg": "HS256", "typ": token_type}).encode()
            signed = encode_base64(header) + b"." + payload
            signature = encode_base64(hmac.digest(self.cluster.token_key, signed, "sha256"))
            token = (signed + b"." + signature).decode()
            self.assertEqual(await self.get_error(token, "GET", "/v1/arenas"), expected_error)


class QuotaTest(AccessTest):
    async def test_last_creation_is_answered_while_an_import_stalls(self):
        owner = await self.create_account("bob")
        for _ in range(199):
            await self.create_arena(owner)
        address = urlsplit(self.url)
        reader, writer = await asyncio.open_connection(address.hostname, address.port)
        self.addCleanup(writer.close)
        writer.write(
            f"POST /v1/experiments HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {owner}\r\n"
            "Content-Length: 9000\r\nExpect: 100-continue\r\n\r\n".encode()
        )
        await reader.readuntil(b"\r\n\r\n")
        await self.call(owner, "GET", "/v1/arenas")
        await self.create_arena(owner)
        body = {"name": "a", "scene": {}}
        self.assertEqual(await self.get_error(owner, "POST", "/v1/arenas", body), "limit_exceeded")

    async def test_quotas_hold_across_gateways(self):
        async def post_concurrently(owner, targets, body):
            requests = [
                self.send_to_gateway(index % 2, owner, "POST", target, body)
                for index, target in enumerate(targets)
            ]
            return [status for status, _ in await asyncio.gather(*requests)]

        await self.wait_for_redundancy()
        owner = await self.create_account("eve")
        arenas = [await self.create_arena(owner) for _ in range(195)]
        statuses = await post_concurrently(owner, ["/v1/arenas"] * 20, {"name": "a", "scene": {}})
        self.assertCountEqual(statuses, [201] * 5 + [429] * 15)
        targets = [f"{arena}/settings" for arena in arenas[:12]]
        statuses = await post_concurrently(owner, targets, {"keeps_running": True})
        self.assertCountEqual(statuses, [204] * 3 + [429] * 9)

    async def test_concurrent_creations_reach_the_quota_exactly(self):
        owner = await self.create_account("ada")

        async def create_arenas(count):
            body = {"name": "a", "scene": {}}
            return [await self.get_error(owner, "POST", "/v1/arenas", body) for _ in range(count)]

        async def send_invalid_creations():
            while True:
                await self.get_error(owner, "POST", "/v1/arenas", {"name": "a"})

        tasks = [asyncio.create_task(send_invalid_creations()) for _ in range(8)]
        errors = await asyncio.gather(*(create_arenas(22) for _ in range(9)))
        for task in tasks:
            task.cancel()
        self.assertEqual(sum(errors, []), [None] * 198)
        errors = await asyncio.gather(*(create_arenas(1) for _ in range(8)))
        self.assertCountEqual(sum(errors, []), [None] * 2 + ["limit_exceeded"] * 6)


class ElectionTest(AccessTest):
    async def test_drain_request_outlasts_an_election(self):
        await self.wait_for_redundancy()
        self.cluster.stop_nodes((await self.list_leader_ids())[:1])
        drain = await self.call(self.admin, "POST", f"/v1/nodes/{self.cluster.routers[0]}/drain")
        self.assertNotEqual(drain["state"], "in_service")
