"""Forced recoveries with spare sequencers, cut links and a controller that has lost entries."""

import asyncio
import json
import re
import shutil
import tempfile
from pathlib import Path

from backup_fixture import BackupClusterTest
from client.http_api import send_request
from fixture import BINARY, wait_until
from harness.cluster import Cluster

PARTITION_ID_LIMIT = 10_000
GENERATION_SHIFT = 32


class ForcedRecoveryTest(BackupClusterTest):
    async def get_member(self, node_id, partition_id):
        """Returns the row of `log status`, or an empty one."""
        exit_code, members = await self.cluster.run_log_command(node_id, "status")
        rows = [] if exit_code else [row for row in members if row["partition_id"] == partition_id]
        return rows[0] if rows else {}

    async def force_partition(self, node_id, partition_id):
        """Returns the description that the operator sees."""
        descriptions = []

        async def is_accepted():
            arguments = "force-recovery", "--partition", partition_id, "--accept-data-loss"
            exit_code, rows = await self.cluster.run_log_command(node_id, *arguments)
            descriptions.extend([] if exit_code else [rows[0]["description"]])
            return exit_code == 0

        await wait_until(is_accepted)
        return descriptions[0]

    async def drain_nodes(self, node_ids):
        for node_id in node_ids:

            async def is_accepted():
                target = f"/v1/nodes/{node_id}/drain"
                return await self.get_error(self.admin, "POST", target) is None

            await wait_until(is_accepted)

    async def wait_until_drained(self, node_ids):
        async def has_only_controller_members():
            outputs = [await self.cluster.run_log_command(id, "status") for id in node_ids]
            return all(exit_code == 0 and len(members) == 1 for exit_code, members in outputs)

        await wait_until(has_only_controller_members)

    async def fetch_when_available(self, target):
        """Returns the first status and body that report no outage."""
        responses = []

        async def is_available():
            responses.append(await self.request(self.admin, "GET", target))
            return responses[-1][0] < 500

        await wait_until(is_available)
        return responses[-1]


class LaggingControllerTest(ForcedRecoveryTest):
    async def test_revocation_that_only_simulators_remember_stays_in_force(self):
        cluster = self.cluster
        await self.start_cluster()
        token = await self.create_account("ada")
        cluster.kill_nodes([3])

        async def is_revoked():
            body = {"subject": "ada"}
            return await self.get_error(self.admin, "POST", "/v1/revocations", body) is None

        await wait_until(is_revoked)
        # Every node gets a map in this time.
        await asyncio.sleep(1.5)
        cluster.kill_nodes(cluster.gateways + cluster.routers)
        await self.force_recovery(3)
        self.assertEqual(await self.get_error(token, "GET", "/v1/arenas"), "token_revoked")


class DeposedLeaderTest(ForcedRecoveryTest):
    async def test_confirmation_names_the_risk_of_uncommitted_entries(self):
        cluster = self.cluster
        await self.start_cluster()
        (arena_id,) = await self.create_arenas(1)
        arena = f"/v1/arenas/{arena_id}"
        leader_id = (await self.call(self.admin, "GET", arena))["leader_node_id"]
        await self.call(self.admin, "POST", f"{arena}/settings", {"keeps_running": True})

        async def is_running():
            return (await self.call(self.admin, "GET", arena))["verified_tick"] > 10

        await wait_until(is_running)
        cluster.stop_nodes(set(cluster.sequencers) - {leader_id})
        description = await self.force_partition(leader_id, arena_id % PARTITION_ID_LIMIT)
        self.assertIn("even if clients were told that they were not saved", description)


class SpareSequencerTest(ForcedRecoveryTest):
    """Nine sequencers are configured, of which SEQUENCER_COUNT start."""

    SEQUENCER_COUNT = 3

    @classmethod
    def setUpClass(cls):
        directory = Path(cls.enterClassContext(tempfile.TemporaryDirectory(dir="/var/tmp")))
        cls.cluster = cls.enterClassContext(Cluster(BINARY, directory, 3, spare_count=6))
        del cls.cluster.simulators[3:], cls.cluster.sequencers[cls.SEQUENCER_COUNT :]
        cls.cluster.start_nodes(cls.cluster.node_ids)
        cls.admin, cls.url = cls.cluster.api.admin_token, cls.cluster.api.gateway_urls[0]

    async def add_sequencers(self, node_ids, partition_count):
        self.cluster.start_nodes(node_ids)

        async def has_partitions():
            status, cluster = await self.request(self.admin, "GET", "/v1/cluster")
            return status == 200 and len(cluster["partitions"]) >= partition_count

        await wait_until(has_partitions)


class ForgottenPartitionTest(SpareSequencerTest):
    async def test_id_is_not_used_again_while_its_members_are_down(self):
        cluster = self.cluster
        await self.start_cluster()
        await self.copy_disks()
        member_ids = [4, 5, 6]
        await self.add_sequencers(member_ids, partition_count=24)
        await self.drain_nodes(cluster.controllers)
        await self.wait_until_drained(cluster.controllers)
        while (arena_id := (await self.create_arenas(1))[0]) % PARTITION_ID_LIMIT <= 12:
            pass

        cluster.kill_nodes(member_ids)
        self.erase_sequencers(cluster.controllers)
        directory = cluster.get_data_directory(3)
        shutil.copytree(directory.with_suffix(".copy"), directory)
        cluster.start_nodes(cluster.controllers)
        await self.force_partition(3, 0)

        async def has_controller():
            return (await self.get_member(1, 0)).get("leader_id")

        await wait_until(has_controller)
        # The gateway gets the new controller's map in this time.
        await asyncio.sleep(2)
        await self.add_sequencers([7, 8, 9], partition_count=24)
        cluster.start_nodes(member_ids)
        status, body = await self.fetch_when_available(f"/v1/arenas/{arena_id}")
        self.assertEqual(status, 200, body)


class PartitionWithSpareTest(SpareSequencerTest):
    """The controller's hosts are drained, so an arena has three members and one spare."""

    SEQUENCER_COUNT = 6
    MEMBER_IDS, SPARE_ID = [4, 5, 6], 7

    async def asyncSetUp(self):
        await super().asyncSetUp()
        await self.add_sequencers([], partition_count=24)
        await self.drain_nodes(self.cluster.controllers)
        await self.wait_until_drained(self.cluster.controllers)
        (self.arena_id,) = await self.create_arenas(1)
        self.partition_id = self.arena_id % PARTITION_ID_LIMIT
        self.links = f"/v1/arenas/{self.arena_id}/links"
        self.cluster.sequencers.append(self.SPARE_ID)

    async def try_to_create_link(self, gateway_index=0):
        """Returns the link's id if it was acknowledged."""
        url, body = self.cluster.api.gateway_urls[gateway_index], {"role": "student"}
        status, content = await send_request(url, "POST", self.links, self.admin, body)
        return json.loads(content)["id"] if status == 201 else None

    async def create_link_id(self, gateway_index=0):
        link_ids = []

        async def is_acknowledged():
            link_ids.append(await self.try_to_create_link(gateway_index))
            return link_ids[-1]

        await wait_until(is_acknowledged)
        return link_ids[-1]

    async def expect_link_after_restart(self, link_id, node_ids):
        # The members exchange their generations in this time.
        await asyncio.sleep(3)
        self.cluster.kill_nodes(node_ids)
        self.cluster.start_nodes(node_ids)
        _, body = await self.fetch_when_available(self.links)
        self.assertIn(link_id, [link["id"] for link in body["links"]])


class TwoSurvivorsTest(PartitionWithSpareTest):
    async def kill_at_generation_start(self, node_id):
        cluster = self.cluster
        log_path = cluster.directory / f"node-{node_id}.log"
        cluster.delay_links([node_id], [self.SPARE_ID], 0.6)
        await self.force_partition(node_id, self.partition_id)

        async def has_started():
            pattern = rf"Partition {self.partition_id}: leading term (\d+)"
            terms = re.findall(pattern, log_path.read_text())
            return any(int(term) >> GENERATION_SHIFT for term in terms)

        await wait_until(has_started)
        cluster.delay_links([node_id], [self.SPARE_ID], None)
        # The survivor syncs its generation in this time.
        await asyncio.sleep(0.5)
        cluster.kill_nodes([node_id])
        cluster.call_relay("discard_held_bytes")
        cluster.delay_links([node_id], [self.SPARE_ID], 0)

    async def test_second_survivor_does_not_end_what_the_first_has_saved(self):
        cluster = self.cluster
        first_id, second_id, lost_id = self.MEMBER_IDS
        cluster.kill_nodes([second_id, lost_id])
        cluster.start_nodes([self.SPARE_ID])
        await self.drain_nodes([lost_id])
        await self.kill_at_generation_start(first_id)
        # In release 0.3.0, a later clock gives the second survivor the higher generation.
        await asyncio.sleep(2)
        cluster.start_nodes([second_id])
        await self.kill_at_generation_start(second_id)
        cluster.kill_nodes([self.SPARE_ID])
        cluster.start_nodes([self.SPARE_ID, first_id])

        async def is_serving():
            member = await self.get_member(first_id, self.partition_id)
            if "repeat `tickarena log force-recovery`" in member.get("problem", ""):
                await self.force_partition(first_id, self.partition_id)
            return member.get("leader_id") and self.SPARE_ID in member["voter_ids"]

        await wait_until(is_serving)
        link_id = await self.create_link_id()
        cluster.start_nodes([second_id])
        await self.expect_link_after_restart(link_id, [first_id, self.SPARE_ID])


class CutOffMajorityTest(PartitionWithSpareTest):
    async def test_majority_that_reaches_the_controller_loses_nothing(self):
        cluster = self.cluster
        survivor_id, *majority_ids = self.MEMBER_IDS
        cluster.partition_nodes([survivor_id, self.SPARE_ID], majority_ids)
        cluster.start_nodes([self.SPARE_ID])
        await self.drain_nodes(majority_ids[1:])
        link_id = await self.create_link_id()
        await self.force_partition(survivor_id, self.partition_id)

        async def is_decided():
            problem = (await self.get_member(survivor_id, self.partition_id)).get("problem")
            return problem is not None and "forced recovery waits" not in problem

        await wait_until(is_decided)
        cluster.heal_faults()
        await self.expect_link_after_restart(link_id, majority_ids)
