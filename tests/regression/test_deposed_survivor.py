"""A forced recovery continues the log of a deposed leader, with an uncommitted command."""

import asyncio
import random

from backup_fixture import BackupClusterTest, read_files
from client import payloads
from client.command_session import CommandSession
from client.history import export_history
from fixture import wait_until
from record import Record


class DeposedSurvivorTest(BackupClusterTest):
    def has_logged(self, node_id, payload):
        files = read_files(self.cluster.get_data_directory(node_id) / "log")
        return any(payload in content for content in files.values())

    async def depose_leader(self, replicates_command):
        """Cuts the leader off with one uncommitted command, and returns its reported outcome."""
        cluster = self.cluster
        await self.start_cluster()
        (self.arena_id,) = await self.create_arenas(1)
        arena = f"/v1/arenas/{self.arena_id}"
        link = await self.create_link(self.admin, arena, "student")
        identity = await self.call(link["token"], "POST", "/v1/join")
        record = Record()
        session = CommandSession(record, asyncio.get_running_loop(), identity, random.Random())

        async def has_uncommitted_command():
            """False if the leader resigned before it logged the command."""
            cluster.heal_faults()
            await self.start_cluster()
            await session.open_epoch()
            self.leader_id = (await self.call(self.admin, "GET", arena))["leader_node_id"]
            follower_ids = set(cluster.sequencers) - {self.leader_id}
            route = [self.leader_id], follower_ids
            cluster.delay_links(cluster.gateways, [self.leader_id], None)
            payload = payloads.encode_force(0x5EED0000 + session.sequence, 1.1, 2.3, 1)
            await session.submit_command(payload)
            await asyncio.sleep(0.03)
            # One request to the relay releases the command and cuts the route.
            cluster.delays.update({(id, self.leader_id): 0 for id in cluster.gateways})
            cluster.delay_links(*(route[::-1] if replicates_command else route), None)
            await asyncio.sleep(0.05)
            cluster.partition_nodes([self.leader_id])
            # The followers elect a successor in this time.
            await asyncio.sleep(1)
            expected_ids = set(cluster.sequencers) if replicates_command else {self.leader_id}
            node_ids = {id for id in cluster.sequencers if self.has_logged(id, payload)}
            return session.sequence in session.unresolved and node_ids == expected_ids

        await wait_until(has_uncommitted_command)
        await session.open_epoch()
        session.abandon_connection(linger_s=0)
        return record.outcomes[-1].kind

    def lose_majority(self, running_ids):
        """Only `running_ids` can then remember the successor."""
        cluster = self.cluster
        cluster.kill_nodes(set(cluster.node_ids) - set(running_ids))
        self.erase_sequencers(set(cluster.sequencers) - {self.leader_id})
        cluster.call_relay("discard_held_bytes")
        cluster.heal_faults()

    async def force_and_count_commands(self):
        async def is_accepted():
            arguments = "force-recovery", "--accept-data-loss"
            return (await self.cluster.run_log_command(self.leader_id, *arguments))[0] == 0

        await wait_until(is_accepted)
        await self.start_cluster()
        history = await export_history(self.cluster.api, self.arena_id)
        return sum(map(len, history.commands.values()))

    async def test_command_reported_as_not_saved_stays_unapplied_if_one_node_kept_running(self):
        self.assertEqual(await self.depose_leader(replicates_command=False), "not_saved")
        self.lose_majority(running_ids=self.cluster.gateways[1:])
        self.assertEqual(await self.force_and_count_commands(), 0)

    async def test_command_reported_as_saved_is_kept_after_all_nodes_have_restarted(self):
        self.assertEqual(await self.depose_leader(replicates_command=True), "saved")
        self.lose_majority(running_ids=[])
        self.assertEqual(await self.force_and_count_commands(), 1)

    async def test_unsaved_command_that_no_node_remembers_is_applied_only_after_a_warning(self):
        """No node can tell this run from that of the previous test."""
        self.assertEqual(await self.depose_leader(replicates_command=False), "not_saved")
        self.lose_majority(running_ids=[])

        async def has_warning():
            arguments = "force-recovery", "--partition", self.arena_id % 10_000
            _, output = await self.cluster.run_log_command(self.leader_id, *arguments)
            return "even if clients were told that they were not saved" in str(output)

        await wait_until(has_warning)
        status, _ = await self.request(self.admin, "GET", f"/v1/arenas/{self.arena_id}")
        self.assertEqual(status, 503)
        self.assertEqual(await self.force_and_count_commands(), 1)
