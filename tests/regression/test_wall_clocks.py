"""A wrong wall clock removes no valid link, and makes no save count as a repetition."""

import asyncio
import subprocess
import time
from pathlib import Path

from access_fixture import AccessTest
from backup_fixture import BackupClusterTest

LINK_COUNT_MAX = 1000


class WallClockTest(AccessTest, BackupClusterTest):
    async def restart_nodes(self, node_ids, offset_s):
        source = Path(__file__).with_name("clock_offset.cpp")
        library = self.cluster.directory / f"clock_offset{offset_s}.so"
        options = "-shared", "-fPIC", f"-DCLOCK_OFFSET_S={offset_s}"
        subprocess.run(["g++", *options, "-o", library, source], check=True)
        self.cluster.kill_nodes(node_ids)
        self.cluster.start_nodes(node_ids, ["env", f"LD_PRELOAD={library}"])
        await self.wait_for_cluster()


class LinkEvictionTest(WallClockTest):
    async def test_gateway_whose_clock_is_ahead_erases_no_valid_link(self):
        arena = await self.create_arena(self.admin)
        link = await self.create_link(self.admin, arena, "student", ttl_s=600)
        for _ in range(LINK_COUNT_MAX // 27):
            await asyncio.gather(
                *(self.create_link(self.admin, arena, "student") for _ in range(27))
            )
        await self.restart_nodes(self.cluster.gateways[1:], 1200)
        target = f"{arena}/links"
        status, _ = await self.send_to_gateway(1, self.admin, "POST", target, {"role": "student"})
        await self.join(link)
        self.assertEqual(status, 429)
        _, listing = await self.send_to_gateway(1, self.admin, "GET", target)
        self.assertEqual(len(listing["links"]), LINK_COUNT_MAX)


class RepeatedSaveTest(WallClockTest):
    async def test_clock_that_passes_the_stored_time_returns_no_old_experiment(self):
        (arena_id,) = await self.create_arenas(1)
        await self.pause_arena(arena_id)
        request = self.admin, "POST", f"/v1/arenas/{arena_id}/experiments", {"name": "Trial"}
        saved = await self.call(*request)
        await self.pause_arena(arena_id)
        self.assertEqual(await self.call(*request), saved)
        # No node can tell this from a stop of any duration with a clock correction of that size.
        await self.restart_nodes(self.cluster.node_ids, saved["created_at"] - int(time.time()))
        self.assertEqual(await self.get_error(*request), "conflict")

    async def test_only_the_same_key_repeats_a_save(self):
        (arena_id,) = await self.create_arenas(1)
        await self.pause_arena(arena_id)
        request = self.admin, "POST", f"/v1/arenas/{arena_id}/experiments"
        body = {"name": "Trial", "idempotency_key": "first"}
        saved = await self.call(*request, body)
        await self.pause_arena(arena_id)
        other_body = {**body, "idempotency_key": "second"}
        self.assertEqual(await self.get_error(*request, other_body), "conflict")
        self.assertIn("same name", await self.get_failure("experiment", "save", arena_id, "Trial"))
        await self.restart_nodes(self.cluster.node_ids, 1200)
        self.assertEqual(await self.call(*request, body), saved)
