"""Clearing offline students removes all of them, and nobody who is only reconnecting."""

import asyncio
import time

from access_fixture import AccessTest
from fixture import HIBERNATION_TIMEOUT_S, wait_until

# 8 s, less the interval at which a sequencer checks its links.
ROUTER_RETURN_TIMEOUT_MIN_S = 7.5


class RosterTest(AccessTest):
    async def list_participants(self, arena):
        return (await self.call(self.admin, "GET", f"{arena}/roster"))["participants"]


class ReconnectionTest(RosterTest):
    async def test_students_of_a_silent_router_are_not_cleared_at_once(self):
        arena = await self.create_arena(self.admin)
        link = await self.create_link(self.admin, arena, "student")
        token, session, _ = await self.connect_student(link)
        await self.wait_for_redundancy()
        leader_id = (await self.call(self.admin, "GET", arena))["leader_node_id"]
        await session.close()
        self.cluster.stop_nodes([leader_id, self.cluster.routers[0]])

        clear = asyncio.create_task(self.request(self.admin, "POST", f"{arena}/roster/clear"))
        await self.list_participants(arena)
        await asyncio.sleep(1)
        self.assertEqual(len(await self.list_participants(arena)), 1)
        self.assertIsNone((await self.open_session(token))[1])
        self.assertIn((await clear)[0], (204, 503))
        self.assertEqual((await self.call(self.admin, "GET", arena))["command_count"], 0)


class RouterOutageTest(RosterTest):
    async def test_students_are_not_cleared_while_no_router_is_reachable(self):
        arena = await self.create_arena(self.admin)
        link = await self.create_link(self.admin, arena, "student")
        _, session, view = await self.connect_student(link)
        await self.wait_for_redundancy()
        await session.close()
        self.cluster.partition_nodes(self.cluster.routers)
        for _ in range(2):
            error = await self.get_error(self.admin, "POST", f"{arena}/roster/clear")
            self.assertEqual(error, "unavailable")
        self.assertEqual(len(await self.list_participants(arena)), 1)

        async def is_cleared():
            await self.request(self.admin, "POST", f"{arena}/roster/clear")
            return not await self.list_participants(arena)

        self.cluster.heal_faults()
        view.transport.abort()
        await wait_until(is_cleared)

    async def test_student_of_one_unreachable_router_is_not_cleared_until_it_is_drained(self):
        arena = await self.create_arena(self.admin)
        link = await self.create_link(self.admin, arena, "student")
        _, session, _ = await self.connect_student(link)
        await self.wait_for_redundancy()
        await session.close()
        router_id = self.cluster.routers[0]
        self.cluster.partition_nodes([router_id])

        async def is_refused():
            status, body = await self.request(self.admin, "POST", f"{arena}/roster/clear")
            self.assertEqual(status, 503)
            return f"router node_id={router_id}" in body["error"]["message"]

        await wait_until(is_refused)
        # The next leader has never had a watch of the router.
        self.cluster.kill_nodes([(await self.call(self.admin, "GET", arena))["leader_node_id"]])
        for _ in range(2):
            await wait_until(is_refused)

        async def is_cleared():
            await self.request(self.admin, "POST", f"/v1/nodes/{router_id}/drain")
            await self.request(self.admin, "POST", f"{arena}/roster/clear")
            return not await self.list_participants(arena)

        await wait_until(is_cleared)


class RouterReturnTest(RosterTest):
    async def test_next_leader_waits_for_the_students_too(self):
        arena = await self.create_arena(self.admin)
        link = await self.create_link(self.admin, arena, "student")
        _, session, _ = await self.connect_student(link)
        await self.wait_for_redundancy()
        await session.close()
        self.cluster.kill_nodes(self.cluster.routers)

        async def is_hibernated():
            return (await self.call(self.admin, "GET", arena))["state"] == "hibernated"

        await wait_until(is_hibernated, HIBERNATION_TIMEOUT_S)
        leader_id = (await self.call(self.admin, "GET", arena))["leader_node_id"]
        for restarted_ids in [leader_id], self.cluster.sequencers:
            started_at = time.monotonic()
            self.cluster.start_nodes(self.cluster.routers)
            await self.wait_for_redundancy()
            self.cluster.kill_nodes(restarted_ids)
            self.cluster.start_nodes(restarted_ids)
            status, _ = await self.request(self.admin, "POST", f"{arena}/roster/clear")
            if status != 503:
                self.assertGreater(time.monotonic() - started_at, ROUTER_RETURN_TIMEOUT_MIN_S)
                break
            self.cluster.kill_nodes(self.cluster.routers)


class LargeRosterTest(RosterTest):
    async def test_students_beyond_the_listed_ones_are_cleared(self):
        arena = await self.create_arena(self.admin)
        link = await self.create_link(self.admin, arena, "student", participant_limit=1000)

        async def add_offline_students():
            for _ in range(41):
                _, identity = await self.send_to_gateway(0, link["token"], "POST", "/v1/join")
                session, error = await self.open_session(identity["token"])
                self.assertIsNone(error)
                await session.close()

        async def are_offline():
            return (await self.call(self.admin, "GET", arena))["open_session_count"] == 0

        async def count_participants():
            links = (await self.call(self.admin, "GET", f"{arena}/links"))["links"]
            return links[0]["participant_count"]

        asyncio.get_running_loop().set_debug(False)
        await asyncio.gather(*(add_offline_students() for _ in range(50)))
        await wait_until(are_offline)
        for participant_id in 1, 2**32 + 2:
            selection = {"participant_ids": [participant_id]}
            await self.call(self.admin, "POST", f"{arena}/roster/clear", selection)
        self.assertEqual(await count_participants(), 50 * 41 - 1)
        await self.call(self.admin, "POST", f"{arena}/roster/clear")
        self.assertEqual(await count_participants(), 0)
