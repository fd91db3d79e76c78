"""A request in progress on one gateway lets no other gateway exceed the owner's quota."""

import asyncio
from urllib.parse import urlsplit

from access_fixture import AccessTest
from fixture import REPOSITORY, TIMEOUT_S, wait_until

ARENA_COUNT_MAX = 200
LONG_IMPORT_DURATION_S = 31


class LastArenaTest(AccessTest):
    async def begin_import(self):
        """Sends gateway 0 the header of an import that reaches the owner's quota."""
        await self.wait_for_redundancy()
        self.owner = await self.create_account("ada")
        for _ in range(ARENA_COUNT_MAX - 1):
            await self.create_arena(self.owner)
        self.unsent_body = (REPOSITORY / "tests/releases/0.2.0/lesson.experiment").read_bytes()
        address = urlsplit(self.url)
        self.reader, self.writer = await asyncio.open_connection(address.hostname, address.port)
        self.addCleanup(self.writer.close)
        self.writer.write(
            f"POST /v1/experiments HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {self.owner}\r\n"
            f"Content-Length: {len(self.unsent_body)}\r\nExpect: 100-continue\r\n\r\n".encode()
        )
        await self.reader.readuntil(b"\r\n\r\n")
        await self.call(self.owner, "GET", "/v1/arenas")
        self.upload_task = asyncio.create_task(self.send_body_slowly())

    async def send_creation(self):
        """Returns the status of gateway 1."""
        body = {"name": "a", "scene": {}}
        return (await self.send_to_gateway(1, self.owner, "POST", "/v1/arenas", body))[0]

    async def send_body_slowly(self):
        """Prevents the gateway's transfer timeout."""
        while True:
            self.writer.write(self.unsent_body[:1])
            self.unsent_body = self.unsent_body[1:]
            await asyncio.sleep(5)

    async def create_arena_and_finish_import(self):
        """Returns the owner's arena count."""

        async def has_all_leaders():
            return (await self.send_to_gateway(1, self.owner, "GET", "/v1/arenas"))[0] == 200

        await wait_until(has_all_leaders)
        await self.send_creation()
        self.upload_task.cancel()
        self.writer.write(self.unsent_body)
        await asyncio.wait_for(self.reader.readuntil(b"\r\n\r\n"), TIMEOUT_S)
        return len((await self.call(self.owner, "GET", "/v1/arenas?limit=1000"))["arenas"])


class LongImportQuotaTest(LastArenaTest):
    async def test_quota_holds_during_a_long_import(self):
        await self.begin_import()
        await asyncio.sleep(LONG_IMPORT_DURATION_S)
        self.assertEqual(await self.create_arena_and_finish_import(), ARENA_COUNT_MAX)


class ElectionQuotaTest(LastArenaTest):
    async def test_quota_holds_across_an_election(self):
        await self.begin_import()
        self.cluster.kill_nodes(self.cluster.sequencers)
        self.cluster.start_nodes(self.cluster.sequencers)
        await self.wait_for_redundancy()
        self.assertEqual(await self.create_arena_and_finish_import(), ARENA_COUNT_MAX)


class ConfiguredQuotaTest(AccessTest):
    ARENA_COUNT = 2

    async def test_gateway_applies_its_configured_quota(self):
        cluster = self.cluster
        cluster.kill_nodes(cluster.gateways)
        for node_id in cluster.gateways:
            with cluster.get_configuration_path(node_id).open("a") as file:
                file.write(f"arenas_per_teacher = {self.ARENA_COUNT}\n")
        cluster.start_nodes(cluster.gateways)
        await self.wait_for_cluster()
        owner = await self.create_account("ada")
        body = {"name": "a", "scene": {}}
        errors = [
            await self.get_error(owner, "POST", "/v1/arenas", body)
            for _ in range(self.ARENA_COUNT + 1)
        ]
        self.assertEqual(errors, [None] * self.ARENA_COUNT + ["limit_exceeded"])


class LargeQuotaTest(ConfiguredQuotaTest):
    """The quota exceeds the entries of an ordinary query."""

    ARENA_COUNT = 1001


class RunningQuotaTest(AccessTest):
    async def test_arena_that_ran_before_needs_quota_again(self):
        owner = await self.create_account("ada")
        first, *others = [await self.create_arena(owner) for _ in range(4)]

        async def set_running(token, arena, keeps_running):
            body = {"keeps_running": keeps_running}
            return (await self.request(token, "POST", f"{arena}/settings", body))[0]

        self.assertEqual(await set_running(owner, first, True), 204)
        self.assertEqual(await set_running(owner, first, False), 204)
        for arena in others:
            self.assertEqual(await set_running(self.admin, arena, True), 204)
        self.assertEqual(await set_running(owner, first, True), 429)
        self.assertEqual(await set_running(owner, others[0], False), 204)
        self.assertEqual(await set_running(owner, first, True), 204)
