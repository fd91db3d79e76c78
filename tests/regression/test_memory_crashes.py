"""A large arena is suspended if simulators keep exceeding their memory after its suspect ticks."""

from backup_fixture import BackupClusterTest
from fixture import wait_until

# With three simulators, this exceeds the 18 exits that suspend an arena.
ROUND_COUNT = 7


class DelayedMemoryCrashTest(BackupClusterTest):
    """Kills replace a memory limit, so that each exit follows the large arena's suspect ticks."""

    async def asyncSetUp(self):
        await super().asyncSetUp()
        body = {"name": "large", "scene": {"kind": "field", "bodies": 5000}}
        path = f"/v1/arenas/{(await self.call(self.admin, 'POST', '/v1/arenas', body))['id']}"
        await self.call(self.admin, "POST", f"{path}/settings", {"keeps_running": True})
        suspect_tick = 0

        async def has_run_or_is_suspended():
            arena = await self.call(self.admin, "GET", path)
            self.state = arena["state"]
            return self.state == "suspended" or arena["verified_tick"] > suspect_tick + 30

        await wait_until(has_run_or_is_suspended)
        for _ in range(ROUND_COUNT):
            if self.state == "suspended":
                break
            self.cluster.kill_nodes(self.cluster.simulators)
            suspect_tick = (await self.call(self.admin, "GET", path))["tick"]
            self.cluster.start_nodes(self.cluster.simulators)
            await wait_until(has_run_or_is_suspended)

    def test_large_arena_stops_ending_simulators(self):
        self.assertEqual(self.state, "suspended")
