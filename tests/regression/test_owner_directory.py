"""A teacher's list, quotas and idempotency keys hold through failures, growth and recovery."""

import asyncio

from access_fixture import AccessTest
from backup_fixture import BackupClusterTest
from client.http_api import Api
from fixture import wait_until
from release_fixture import ReleaseDataTest, migrate_directories

ARENA_COUNT_MAX, RUNNING_COUNT_MAX = 200, 3


class OwnerTest(AccessTest, BackupClusterTest):
    def sign_accounts(self, prefix, account_count):
        subjects = [f"{prefix}-{index}" for index in range(account_count)]
        return [self.cluster.sign_token(role="teacher", sub=subject) for subject in subjects]

    async def send_until_decided(self, gateway_index, *request):
        """Repeats the request while its answer is retryable."""
        responses = []

        async def is_decided():
            responses.append(await self.send_to_gateway(gateway_index % 2, *request))
            return responses[-1][0] < 500

        await wait_until(is_decided)
        return responses[-1]

    async def create_with_key(self, token, key, gateway_index=0):
        """Returns the arena's id, or None at the quota."""
        body = {"name": "a", "scene": {}, "idempotency_key": str(key)}
        status, arena = await self.send_until_decided(
            gateway_index, token, "POST", "/v1/arenas", body
        )
        self.assertIn(status, (201, 429), arena)
        return arena.get("id")

    async def list_own_ids(self, token):
        arena_ids, after = [], 0
        while after is not None:
            _, page = await self.send_until_decided(0, token, "GET", f"/v1/arenas?after={after}")
            arena_ids += [arena["id"] for arena in page["arenas"]]
            after = page["next_after"]
        return arena_ids

    async def create_owned_arenas(self, tokens):
        return {token: [await self.create_with_key(token, key) for key in "ab"] for token in tokens}

    async def check_owned_arenas(self, arena_ids_by_token):
        for token, arena_ids in arena_ids_by_token.items():
            self.assertEqual(await self.list_own_ids(token), sorted(arena_ids))
        self.assertEqual(await self.create_owned_arenas(arena_ids_by_token), arena_ids_by_token)


class QuotaTest(OwnerTest):
    async def run_during_restarts(self, requests):
        """Spreads the groups of concurrent `requests` over a restart of each sequencer."""
        tasks = []
        for index, node_id in enumerate(self.cluster.sequencers):
            await self.wait_for_redundancy()
            started_tasks = [asyncio.gather(*group) for group in requests[index::3]]
            await asyncio.wait(started_tasks, return_when=asyncio.FIRST_COMPLETED)
            self.cluster.kill_nodes([node_id])
            self.cluster.start_nodes([node_id])
            tasks += started_tasks
        return await asyncio.gather(*tasks)

    async def test_racing_requests_reach_each_quota_exactly(self):
        (token,) = self.sign_accounts("racing", 1)
        keys = range(ARENA_COUNT_MAX + 40)
        pairs = await self.run_during_restarts(
            [[self.create_with_key(token, key, index) for index in (0, 1)] for key in keys]
        )
        self.assertEqual([pair for pair in pairs if pair[0] != pair[1]], [])
        arena_ids = sorted(arena_id for arena_id, _ in pairs if arena_id)
        self.assertEqual(len(arena_ids), ARENA_COUNT_MAX)
        self.assertEqual(await self.list_own_ids(token), arena_ids)

        def start_arena(index):
            target = f"/v1/arenas/{arena_ids[index]}/settings"
            return self.send_until_decided(index, token, "POST", target, {"keeps_running": True})

        await self.run_during_restarts([[start_arena(index)] for index in range(30)])
        listing = await self.call(token, "GET", "/v1/arenas?limit=1000")
        running_count = sum(arena["keeps_running"] for arena in listing["arenas"])
        self.assertEqual(running_count, RUNNING_COUNT_MAX)


class GrowthTest(OwnerTest):
    SPARE_COUNT = 2

    async def test_owners_move_and_then_depend_only_on_their_own_partitions(self):
        arena_ids = await self.create_owned_arenas(self.sign_accounts("early", 30))
        initial_count = len(await self.list_leader_ids()) - 1
        self.cluster.start_nodes(self.cluster.sequencers)

        async def has_grown():
            tokens = self.sign_accounts(f"during-{len(arena_ids)}", 2)
            arena_ids.update(await self.create_owned_arenas(tokens))
            return len(await self.list_leader_ids()) - 1 == initial_count * 5 // 3

        await wait_until(has_grown)
        await self.start_cluster()
        await self.check_owned_arenas(arena_ids)

        # These arenas are in their owners' homes.
        arena_ids = await self.create_owned_arenas(self.sign_accounts("late", 40))
        # The controller also loses its majority.
        self.cluster.kill_nodes([1, 2])

        async def get_statuses(token):
            body = {"name": "a", "scene": {}, "idempotency_key": "new"}
            responses = await asyncio.gather(
                self.request(token, "GET", f"/v1/arenas/{arena_ids[token][0]}"),
                self.request(token, "GET", "/v1/arenas"),
                self.request(token, "POST", "/v1/arenas", body),
            )
            return tuple(status for status, _ in responses)

        statuses = await asyncio.gather(*map(get_statuses, arena_ids))
        self.assertEqual(set(statuses), {(200, 200, 201), (503, 503, 503)})


class RecoveryTest(OwnerTest):
    async def test_restored_arenas_are_indexed(self):
        arena_ids = await self.create_owned_arenas(self.sign_accounts("restored", 8))
        await self.check_command("backup", self.backup_directory)
        await self.replace_cluster()
        await self.check_command("restore", self.backup_directory)
        await self.check_owned_arenas(arena_ids)

    async def test_homes_serve_after_a_forced_recovery(self):
        arena_ids = await self.create_owned_arenas(self.sign_accounts("kept", 8))
        await self.start_cluster()
        await self.force_recovery(self.cluster.sequencers[0])
        await self.check_owned_arenas(arena_ids)


class ReleaseIndexTest(ReleaseDataTest):
    async def check_release(self, version):
        self.install_data(f"{version}/data")
        if version != "0.3.0":
            await migrate_directories(self.cluster, self.cluster.sequencers)
        await self.start_and_wait(self.cluster.node_ids)
        arenas = (await self.cluster.api.fetch_json("GET", "/v1/arenas"))["arenas"]
        self.assertNotEqual(arenas, [])
        for owner in {arena["owner"] for arena in arenas}:
            token = self.cluster.sign_token(role="teacher", sub=owner)
            page = await Api(self.cluster.api.gateway_urls, token).fetch_json("GET", "/v1/arenas")
            self.assertEqual(
                [arena["id"] for arena in page["arenas"]],
                [arena["id"] for arena in arenas if arena["owner"] == owner],
            )

    async def test_arenas_of_0_1_0_are_indexed(self):
        await self.check_release("0.1.0")

    async def test_arenas_of_0_2_0_are_indexed(self):
        await self.check_release("0.2.0")

    async def test_arenas_of_0_3_0_are_indexed(self):
        await self.check_release("0.3.0")
