"""A directory of release 0.1.0 whose log cannot be compared may hold another cluster's blobs."""

import shutil
import unittest
from itertools import filterfalse

import xxhash
from fixture import wait_until
from release_fixture import ABSENT_NODE_PATTERN, ReleaseDataTest

# A snapshot covers this arena's creation, so no entry writes its scene again.
ARENA_ID, PARTITION_ID = 10001, 1
BLOB_PATH = f"blobs/{PARTITION_ID}/0/{ARENA_ID}.scene"
BLOB_VERSION_BYTES, BLOB_CHECKSUM_BYTES = 4, 8
QUARANTINE_PATH = f"quarantine/{PARTITION_ID}/unverified/0"
MANIFEST_PATH = f"quarantine/{PARTITION_ID}/isolation-manifest"
# As the snapshot in the release's data encodes it.
ARENA_HISTORY_ID = bytes.fromhex("6724a6e584d33db4")


def append_checksum(path, content):
    checksum = xxhash.xxh3_64_intdigest(content, xxhash.xxh3_64_intdigest(path))
    return content + checksum.to_bytes(BLOB_CHECKSUM_BYTES, "little")


class LaggingMemberTest(ReleaseDataTest):
    async def take_snapshot(self, arena_id):
        """Returns the id of the leader, which takes a snapshot when a read misses a blob."""
        partitions = (await self.cluster.api.fetch_json("GET", "/v1/cluster"))["partitions"]
        leader_id = next(
            entry["leader_node_id"] for entry in partitions if entry["id"] == PARTITION_ID
        )
        directory = self.cluster.get_data_directory(leader_id)
        next(directory.glob(f"blobs/{PARTITION_ID}/*/{arena_id}.scene")).unlink()
        snapshot_path = directory / f"log/partition-{PARTITION_ID:04}"
        previous_snapshot = snapshot_path.read_bytes()

        async def has_snapshot():
            await self.cluster.run_admin_command("replay", arena_id)
            return snapshot_path.read_bytes() != previous_snapshot

        await wait_until(has_snapshot)
        return leader_id

    async def replace_arena(self):
        """Deletes the partition's only arena, and returns the id of a new one there."""
        api = self.cluster.api
        await api.fetch_bytes("DELETE", f"/v1/arenas/{ARENA_ID}?delete_experiments=true")
        arena_ids = []

        async def has_created_arena():
            arena_ids.append(await api.create_arena("a", {}))
            return arena_ids[-1] % 10_000 == PARTITION_ID

        async def has_stored_scene():
            paths = self.cluster.directory.glob(f"data-*/blobs/*/*/{arena_ids[-1]}.scene")
            return len(list(paths)) == len(self.cluster.controllers)

        await wait_until(has_created_arena)
        await wait_until(has_stored_scene)
        return arena_ids[-1]

    async def prepare_lagging_member(self, deletes_arena=False):
        """Stops the cluster, and returns the directory of release 0.1.0 that needs a snapshot."""
        cluster = self.cluster
        self.install_release_data("0.1.0/data", cluster.controllers)
        for node_id in cluster.controllers:
            shutil.copytree(cluster.get_data_directory(node_id), cluster.directory / str(node_id))
        await self.start_and_wait(cluster.node_ids)
        arena_id = await self.replace_arena() if deletes_arena else ARENA_ID
        leader_id = await self.take_snapshot(arena_id)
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

    async def force_member(self, survivor_id, node_ids):
        """Starts `node_ids`, of which only the survivor has a log."""
        cluster = self.cluster
        for node_id in set(cluster.sequencers) & set(node_ids) - {survivor_id}:
            shutil.rmtree(cluster.get_data_directory(node_id), ignore_errors=True)
        cluster.start_nodes(node_ids)

        async def has_forced_recovery():
            arguments = "force-recovery", "--accept-data-loss"
            return (await cluster.run_log_command(survivor_id, *arguments))[0] == 0

        async def is_ready():
            return (await cluster.run_admin_command("status"))[0] == 0

        await wait_until(has_forced_recovery)
        await wait_until(is_ready)

    async def replay_with_damaged_peers(self, lagging_directory):
        """Returns the final error code of a replay, or None."""
        cluster = self.cluster
        intact_file = (lagging_directory / BLOB_PATH).read_bytes()
        for directory in map(cluster.get_data_directory, cluster.controllers):
            if directory != lagging_directory:
                (directory / BLOB_PATH).write_bytes(intact_file[:-1])
        cluster.start_nodes(cluster.node_ids)
        errors = []

        async def has_final_result():
            exit_code, output = await cluster.run_admin_command("replay", ARENA_ID)
            errors.append(output["error"]["code"] if exit_code else None)
            return errors[-1] in (None, "corrupt_data")

        async def has_isolated_blob():
            return (lagging_directory / QUARANTINE_PATH / f"{ARENA_ID}.scene").exists()

        await wait_until(has_final_result)
        if errors[-1]:
            # The member installs the snapshot only after the blob counts as lost.
            await wait_until(has_isolated_blob)
        return errors[-1]


class UpgradedBlobsTest(LaggingMemberTest):
    async def test_member_that_needs_a_snapshot_replaces_its_blobs(self):
        cluster = self.cluster
        directory = await self.prepare_lagging_member()
        expected_file = (directory / BLOB_PATH).read_bytes()
        content = expected_file[:BLOB_VERSION_BYTES] + b"the scene of another cluster"
        foreign_file = append_checksum(BLOB_PATH, content)
        (directory / BLOB_PATH).write_bytes(foreign_file)

        await self.start_and_wait(cluster.node_ids)
        self.assertEqual((directory / BLOB_PATH).read_bytes(), expected_file)
        quarantine_directory = directory / QUARANTINE_PATH
        self.assertEqual((quarantine_directory / f"{ARENA_ID}.scene").read_bytes(), foreign_file)
        # A file that equals the fetched one is deleted.
        self.assertFalse((quarantine_directory / f"{ARENA_ID}.history.1").exists())


class ForcedRecoveryTest(LaggingMemberTest):
    """The survivor's copy of a blob is damaged, and a quarantine has another cluster's."""

    def install_foreign_blob(self, directory):
        content = (directory / BLOB_PATH).read_bytes()[:BLOB_VERSION_BYTES] + b"a foreign scene"
        self.foreign_file = append_checksum(BLOB_PATH, content)
        (directory / BLOB_PATH).write_bytes(self.foreign_file)

    async def force_recovery(self, survivor_id, node_ids):
        path = self.cluster.get_data_directory(survivor_id) / BLOB_PATH
        path.write_bytes(path.read_bytes()[:-1])
        await self.force_member(survivor_id, node_ids)

    async def check_blob_is_lost(self):
        def read_files(pattern):
            return [path.read_bytes() for path in self.cluster.directory.glob(pattern)]

        async def is_lost_or_restored():
            exit_code, status = await self.cluster.run_admin_command("status")
            if exit_code != 0:
                return False
            problems = list(filterfalse(ABSENT_NODE_PATTERN.fullmatch, status["problems"]))
            if problems:
                return all(f"no member has the blob {ARENA_ID}.scene" in text for text in problems)
            return self.foreign_file in read_files(f"data-*/{BLOB_PATH}")

        await wait_until(is_lost_or_restored)
        self.assertNotIn(self.foreign_file, read_files(f"data-*/{BLOB_PATH}"))
        self.assertIn(self.foreign_file, read_files(f"data-*/{QUARANTINE_PATH}/{ARENA_ID}.scene"))

    async def test_blob_of_a_log_that_a_snapshot_replaced_is_not_restored(self):
        cluster = self.cluster
        directory = await self.prepare_lagging_member()
        self.install_foreign_blob(directory)
        await self.start_and_wait(cluster.node_ids)
        cluster.kill_nodes(cluster.node_ids)
        await self.force_recovery(int(directory.name.removeprefix("data-")), cluster.node_ids)
        await self.check_blob_is_lost()

    async def test_blob_of_a_log_that_the_recovery_abandoned_is_not_restored(self):
        cluster = self.cluster
        survivor_id, _, foreign_id = cluster.controllers
        self.install_release_data("0.1.0/data", cluster.controllers)
        self.install_foreign_blob(cluster.get_data_directory(foreign_id))
        await self.force_recovery(survivor_id, set(cluster.node_ids) - {foreign_id})
        cluster.start_nodes([foreign_id])
        await self.check_blob_is_lost()


class InterruptedSnapshotTest(LaggingMemberTest):
    """A member is killed between the isolation of its files and the save of the snapshot."""

    async def interrupt_snapshot(self):
        cluster, directory = self.cluster, self.directory
        cluster.start_nodes([self.member_id])

        async def has_opened_log():
            return (await cluster.run_log_command(self.member_id, "status"))[0] == 0

        await wait_until(has_opened_log)
        # A directory at the path of the temporary file makes every save fail.
        temporary_path = directory / f"log/partition-{PARTITION_ID:04}.tmp"
        temporary_path.mkdir()
        log_path = cluster.directory / f"node-{self.member_id}.log"
        message = f"Partition {PARTITION_ID} cannot write its snapshot"
        failure_count = log_path.read_text().count(message)
        cluster.start_nodes(set(cluster.node_ids) - {self.member_id})

        async def has_failed_save():
            return log_path.read_text().count(message) > failure_count

        await wait_until(has_failed_save)
        cluster.kill_nodes(cluster.node_ids)
        temporary_path.rmdir()
        self.assertTrue((directory / QUARANTINE_PATH / f"{ARENA_ID}.scene").exists())
        self.assertFalse((directory / BLOB_PATH).exists())

    async def asyncSetUp(self):
        self.directory = await self.prepare_lagging_member(deletes_arena=True)
        self.member_id = int(self.directory.name.removeprefix("data-"))
        await self.interrupt_snapshot()

    async def is_manifest_removed(self):
        return not (self.directory / MANIFEST_PATH).exists()

    async def check_forced_member_replays(self):
        await self.force_member(self.member_id, self.cluster.node_ids)
        errors = []

        async def has_final_result():
            exit_code, output = await self.cluster.run_admin_command("replay", ARENA_ID)
            errors.append(output["error"]["code"] if exit_code else None)
            return errors[-1] in (None, "corrupt_data", "not_found")

        await wait_until(has_final_result)
        self.assertIsNone(errors[-1])

    async def test_forced_member_has_the_blobs_of_its_log(self):
        await self.check_forced_member_replays()

    async def test_forced_member_has_them_after_a_second_interruption(self):
        await self.interrupt_snapshot()
        await self.check_forced_member_replays()

    async def test_manifest_of_another_log_restores_nothing(self):
        manifest_path = self.directory / MANIFEST_PATH
        manifest_path.write_text(manifest_path.read_text().replace("snapshot=", "snapshot=1"))
        self.cluster.start_nodes([self.member_id])
        await wait_until(self.is_manifest_removed)
        self.assertFalse((self.directory / BLOB_PATH).exists())

    async def test_isolated_file_with_another_checksum_is_not_restored(self):
        path = self.directory / QUARANTINE_PATH / f"{ARENA_ID}.history.1"
        segment_path = f"blobs/{PARTITION_ID}/0/{path.name}"
        content = path.read_bytes()[:BLOB_VERSION_BYTES] + b"a foreign segment"
        path.write_bytes(append_checksum(segment_path, content))
        self.cluster.start_nodes([self.member_id])

        # The manifest is sorted by name, so the scene follows the segment.
        async def has_scene():
            return (self.directory / BLOB_PATH).exists()

        await wait_until(has_scene)
        self.assertFalse((self.directory / segment_path).exists())

    async def test_completed_snapshot_leaves_the_files_isolated(self):
        await self.start_and_wait(self.cluster.node_ids)
        await wait_until(self.is_manifest_removed)
        self.assertEqual(
            list(self.directory.rglob(f"{ARENA_ID}.scene*")),
            [self.directory / QUARANTINE_PATH / f"{ARENA_ID}.scene"],
        )


class QuarantinedIntactBlobTest(LaggingMemberTest):
    """A known issue: the log has no digest that could verify a quarantined blob."""

    async def asyncSetUp(self):
        directory = await self.prepare_lagging_member()
        self.replay_error = await self.replay_with_damaged_peers(directory)

    @unittest.expectedFailure
    def test_only_intact_copy_repairs_the_other_members(self):
        self.assertIsNone(self.replay_error)


class ManualRepairTest(LaggingMemberTest):
    async def copy_blob_from_quarantine(self, directory):
        """The documented remedy, for a directory that is known to be the cluster's own."""
        shutil.copy(directory / QUARANTINE_PATH / f"{ARENA_ID}.scene", directory / BLOB_PATH)

        async def can_replay():
            return (await self.cluster.run_admin_command("replay", ARENA_ID))[0] == 0

        await wait_until(can_replay)

    async def test_manual_copy_repairs_the_other_members(self):
        directory = await self.prepare_lagging_member()
        intact_file = (directory / BLOB_PATH).read_bytes()
        self.assertEqual(await self.replay_with_damaged_peers(directory), "corrupt_data")
        await self.copy_blob_from_quarantine(directory)

        async def are_all_members_repaired():
            directories = map(self.cluster.get_data_directory, self.cluster.controllers)
            paths = [directory / BLOB_PATH for directory in directories]
            return all(path.exists() and path.read_bytes() == intact_file for path in paths)

        await wait_until(are_all_members_repaired)

    async def test_copy_of_another_cluster_repairs_nothing(self):
        directory = await self.prepare_lagging_member()
        snapshot_path = directory / f"log/partition-{PARTITION_ID:04}"
        snapshot = snapshot_path.read_bytes()[BLOB_CHECKSUM_BYTES:]
        self.assertIn(ARENA_HISTORY_ID, snapshot)
        snapshot = snapshot.replace(ARENA_HISTORY_ID, ARENA_HISTORY_ID[::-1])
        checksum = xxhash.xxh3_64_intdigest(snapshot).to_bytes(BLOB_CHECKSUM_BYTES, "little")
        snapshot_path.write_bytes(checksum + snapshot)
        self.assertEqual(await self.replay_with_damaged_peers(directory), "corrupt_data")
        await self.copy_blob_from_quarantine(directory)


class DivergedCloneTest(LaggingMemberTest):
    """A clone of the cluster shares its arenas' history ids."""

    async def test_diverged_blob_stays_in_quarantine(self):
        directory = await self.prepare_lagging_member()
        content = (directory / BLOB_PATH).read_bytes()[:BLOB_VERSION_BYTES] + b"a diverged scene"
        diverged_file = append_checksum(BLOB_PATH, content)
        (directory / BLOB_PATH).write_bytes(diverged_file)
        await self.replay_with_damaged_peers(directory)
        paths = self.cluster.directory.glob(f"data-*/{BLOB_PATH}")
        self.assertNotIn(diverged_file, [path.read_bytes() for path in paths])
        quarantined_path = directory / QUARANTINE_PATH / f"{ARENA_ID}.scene"
        self.assertEqual(quarantined_path.read_bytes(), diverged_file)

    async def test_files_of_an_arena_that_only_the_clone_has_stay_in_quarantine(self):
        directory = await self.prepare_lagging_member()
        path = f"blobs/{PARTITION_ID}/0/20001.scene"
        content = (directory / BLOB_PATH).read_bytes()[:-BLOB_CHECKSUM_BYTES]
        only_copy = append_checksum(path, content)
        (directory / path).write_bytes(only_copy)
        # The second start shows any deletion that follows the member's recovery.
        for _ in range(2):
            self.cluster.kill_nodes(self.cluster.node_ids)
            await self.start_and_wait(self.cluster.node_ids)
        self.assertFalse((directory / path).exists())
        self.assertEqual((directory / QUARANTINE_PATH / "20001.scene").read_bytes(), only_copy)


class DeletedLastArenaTest(LaggingMemberTest):
    """A known issue: a deleted arena's files cannot be told from those of another cluster."""

    async def asyncSetUp(self):
        self.directory = await self.prepare_lagging_member(deletes_arena=True)
        await self.start_and_wait(self.cluster.node_ids)
        self.quarantined_paths = list((self.directory / QUARANTINE_PATH).iterdir())

    @unittest.expectedFailure
    def test_files_leave_the_quarantine(self):
        self.assertEqual(self.quarantined_paths, [])
