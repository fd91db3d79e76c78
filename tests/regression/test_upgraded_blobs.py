"""A directory of release 0.1.0 whose log cannot be compared may hold another cluster's blobs."""

import shutil
import unittest

import xxhash
from fixture import wait_until
from release_fixture import ReleaseDataTest

# A snapshot covers this arena's creation, so no entry writes its scene again.
ARENA_ID, PARTITION_ID = 10001, 1
BLOB_PATH = f"blobs/{PARTITION_ID}/0/{ARENA_ID}.scene"
BLOB_VERSION_BYTES, BLOB_CHECKSUM_BYTES = 4, 8


class LaggingMemberTest(ReleaseDataTest):
    async def take_snapshot(self):
        """Returns the id of the leader, which takes a snapshot when a read misses a blob."""
        partitions = (await self.cluster.api.fetch_json("GET", "/v1/cluster"))["partitions"]
        leader_id = next(
            entry["leader_node_id"] for entry in partitions if entry["id"] == PARTITION_ID
        )
        directory = self.cluster.get_data_directory(leader_id)
        (directory / BLOB_PATH).unlink()
        snapshot_path = directory / f"log/partition-{PARTITION_ID:04}"
        previous_snapshot = snapshot_path.read_bytes()

        async def has_snapshot():
            await self.cluster.run_admin_command("replay", ARENA_ID)
            return snapshot_path.read_bytes() != previous_snapshot

        await wait_until(has_snapshot)
        return leader_id

    async def prepare_lagging_member(self):
        """Stops the cluster, and returns the directory of release 0.1.0 that needs a snapshot."""
        cluster = self.cluster
        self.install_release_data("0.1.0/data", cluster.controllers)
        for node_id in cluster.controllers:
            shutil.copytree(cluster.get_data_directory(node_id), cluster.directory / str(node_id))
        await self.start_and_wait(cluster.node_ids)
        leader_id = await self.take_snapshot()
        wiped_id, foreign_id = set(cluster.controllers) - {leader_id}

        # The restart drops the entries that the snapshot covers, and the wiped member receives it.
        cluster.kill_nodes(cluster.node_ids)
        shutil.rmtree(cluster.get_data_directory(wiped_id))
        await self.start_and_wait(cluster.node_ids)
        cluster.kill_nodes(cluster.node_ids)
        directory = cluster.get_data_directory(foreign_id)
        shutil.rmtree(directory)
        shutil.move(cluster.directory / str(foreign_id), directory)
        return directory


class UpgradedBlobsTest(LaggingMemberTest):
    async def test_member_that_needs_a_snapshot_replaces_its_blobs(self):
        cluster = self.cluster
        directory = await self.prepare_lagging_member()
        expected_file = (directory / BLOB_PATH).read_bytes()
        content = expected_file[:BLOB_VERSION_BYTES] + b"the scene of another cluster"
        checksum = xxhash.xxh3_64_intdigest(content, xxhash.xxh3_64_intdigest(BLOB_PATH))
        foreign_file = content + checksum.to_bytes(BLOB_CHECKSUM_BYTES, "little")
        (directory / BLOB_PATH).write_bytes(foreign_file)

        await self.start_and_wait(cluster.node_ids)
        self.assertEqual((directory / BLOB_PATH).read_bytes(), expected_file)
        quarantine_directory = directory / f"quarantine/{PARTITION_ID}/0/0"
        self.assertEqual((quarantine_directory / f"{ARENA_ID}.scene").read_bytes(), foreign_file)
        # A file that equals the fetched one is deleted.
        self.assertFalse((quarantine_directory / f"{ARENA_ID}.history.1").exists())


class QuarantinedIntactBlobTest(LaggingMemberTest):
    """A known issue: no record shows that a quarantined blob is the cluster's own."""

    async def asyncSetUp(self):
        cluster = self.cluster
        lagging_directory = await self.prepare_lagging_member()
        intact_file = (lagging_directory / BLOB_PATH).read_bytes()
        for directory in map(cluster.get_data_directory, cluster.controllers):
            if directory != lagging_directory:
                (directory / BLOB_PATH).write_bytes(intact_file[:-1])
        cluster.start_nodes(cluster.node_ids)
        quarantined_path = lagging_directory / f"quarantine/{PARTITION_ID}/0/0/{ARENA_ID}.scene"

        async def get_replay_error():
            exit_code, output = await cluster.run_admin_command("replay", ARENA_ID)
            return output["error"]["code"] if exit_code else None

        async def has_final_result():
            self.replay_error = await get_replay_error()
            return not self.replay_error or (
                self.replay_error == "corrupt_data" and quarantined_path.exists()
            )

        async def can_replay():
            return not await get_replay_error()

        await wait_until(has_final_result)
        if self.replay_error:
            # The documented remedy.
            (lagging_directory / BLOB_PATH).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(quarantined_path, lagging_directory / BLOB_PATH)
            await wait_until(can_replay)

    @unittest.expectedFailure
    def test_only_intact_copy_repairs_the_other_members(self):
        self.assertIsNone(self.replay_error)
