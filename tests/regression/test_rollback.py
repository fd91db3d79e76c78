"""All sequencers return to copies of their disks, while the other nodes keep running."""

import asyncio
import shutil
import signal

from backup_fixture import BackupClusterTest
from client import messages, payloads
from client.view import read_header
from client.wire import Reader
from fixture import TIMEOUT_S, receive_error, wait_until


class RollbackTest(BackupClusterTest):
    async def asyncSetUp(self):
        await super().asyncSetUp()
        self.arena = await self.create_arena(self.admin)
        self.arena_id = int(self.arena.split("/")[-1])
        await self.call(self.admin, "POST", f"{self.arena}/settings", {"keeps_running": True})
        await self.copy_disks()
        await self.wait_for_verification()

    async def wait_for_verification(self, tick_count=1):
        committed_ticks = []

        async def is_verified():
            status, description = await self.request(self.admin, "GET", self.arena)
            if status != 200:
                return False
            committed_ticks.append(description["tick"])
            return description["verified_tick"] >= committed_ticks[0] + tick_count

        await wait_until(is_verified)

    def roll_back_sequencers(self):
        cluster = self.cluster
        self.erase_sequencers(cluster.sequencers)
        for directory in map(cluster.get_data_directory, cluster.sequencers):
            shutil.copytree(directory.with_suffix(".copy"), directory)
        cluster.start_nodes(cluster.sequencers)


class RollbackBesideRunningSimulatorsTest(RollbackTest):
    async def open_live_view(self, token):
        view = await self.open_view(token)
        async with asyncio.timeout(TIMEOUT_S):
            while (await view.recv())[0] != messages.FRAME:
                pass
        return view

    async def claim_rover(self):
        """Returns the student's token, 100 ticks after the claim."""
        token = self.cluster.sign_token(role="student", sub="ada", arena=self.arena_id)
        session, error = await self.open_session(token)
        self.assertIsNone(error)
        self.assertIsNone(await self.submit_command(session, 1, payloads.encode_claim_rover()))
        await self.wait_for_verification(tick_count=100)
        return token

    async def check_rollback(self, restart_count):
        cluster = self.cluster
        for _ in range(restart_count):
            cluster.kill_nodes(cluster.sequencers)
            cluster.start_nodes(cluster.sequencers)
            await self.wait_for_verification()
        token = await self.claim_rover()
        view = await self.open_live_view(token)

        self.roll_back_sequencers()
        # The view has the lost rover, so no frame of the new history may continue it.
        self.assertEqual(await receive_error(view), "unavailable")
        await self.wait_for_verification()
        exit_code, output = await cluster.run_admin_command("replay", self.arena_id)
        self.assertEqual(exit_code, 0, output)
        await self.open_live_view(token)

    async def test_arena_resumes_in_a_lower_term(self):
        await self.check_rollback(restart_count=4)

    async def test_arena_resumes_in_a_repeated_term(self):
        await self.check_rollback(restart_count=0)

    async def copy_running_sequencers(self):
        cluster = self.cluster
        # Leadership settles meanwhile. Without a later election, no term repeats.
        await self.wait_for_verification(tick_count=360)
        cluster.stop_nodes(cluster.sequencers)
        for directory in map(cluster.get_data_directory, cluster.sequencers):
            shutil.rmtree(directory.with_suffix(".copy"))
            shutil.copytree(directory, directory.with_suffix(".copy"))
        cluster.signal_nodes(cluster.sequencers, signal.SIGCONT)

    async def test_arena_resumes_from_copies_of_running_sequencers(self):
        await self.copy_running_sequencers()
        await self.check_rollback(restart_count=0)

    async def test_router_that_returns_after_its_old_tick_continues_no_view(self):
        cluster = self.cluster
        await self.copy_running_sequencers()
        view = await self.open_live_view(await self.claim_rover())
        cluster.partition_nodes(cluster.routers)
        old_tick = (await self.call(self.admin, "GET", self.arena))["tick"]
        self.roll_back_sequencers()

        async def has_passed_old_tick():
            status, description = await self.request(self.admin, "GET", self.arena)
            return status == 200 and description["verified_tick"] > old_tick

        await wait_until(has_passed_old_tick)
        cluster.heal_faults()
        async with asyncio.timeout(TIMEOUT_S):
            async for message in view:
                # A router that returns over 2 s later sends a snapshot.
                if message[0] in (messages.CONNECTION_ERROR, messages.SNAPSHOT):
                    break
                if message[0] == messages.FRAME:
                    reader = Reader(message[1:])
                    reader.read_svarint()
                    self.assertLessEqual(read_header(reader).tick, old_tick)
        await self.open_live_view(cluster.sign_token(role="student", sub="bo", arena=self.arena_id))

    async def test_arena_resumes_in_the_earlier_generation(self):
        cluster = self.cluster
        survivor_id, *lost_ids = cluster.sequencers
        self.erase_sequencers(lost_ids)

        async def are_all_forced():
            await cluster.run_log_command(survivor_id, "force-recovery", "--accept-data-loss")
            _, partitions = await cluster.run_log_command(survivor_id, "status")
            return all("forced recovery waits" in (entry["problem"] or "") for entry in partitions)

        await wait_until(are_all_forced)
        cluster.start_nodes(lost_ids)
        await self.wait_for_verification()
        await self.check_rollback(restart_count=0)
