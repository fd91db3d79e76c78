"""The blobs of a member that lags at an upgrade from release 0.1.0.

In 0.1.0/lagging, node 3 was stopped after a snapshot of partition 1. The others then deleted an
arena and took another snapshot. Release 0.3.0 continued that data as 0.3.0/unverified, after the
remaining arena's scene had been damaged on nodes 1 and 2.
"""

import shutil
from itertools import filterfalse
from pathlib import Path

import xxhash
from fixture import wait_until
from release_fixture import ABSENT_NODE_PATTERN, ReleaseDataTest, migrate_directories

LAGGING_ID = 3
ARENA_ID, DELETED_ARENA_ID = 10001, 20001
BLOB_PATH = f"blobs/1/0/{ARENA_ID}.scene"
QUARANTINE_PATH = f"quarantine/1/unverified/0/{ARENA_ID}.scene"
BLOB_CHECKSUM_BYTES = 8


def append_checksum(path, content):
    checksum = xxhash.xxh3_64_intdigest(content, xxhash.xxh3_64_intdigest(path))
    return content + checksum.to_bytes(BLOB_CHECKSUM_BYTES, "little")


class BlobTest(ReleaseDataTest):
    def get_blob_path(self, node_id):
        return self.cluster.get_data_directory(node_id) / BLOB_PATH

    def damage_blob(self, node_id):
        """Returns the intact file."""
        intact_file = self.get_blob_path(node_id).read_bytes()
        self.get_blob_path(node_id).write_bytes(intact_file[:-1])
        return intact_file

    async def check_all_members_have(self, expected_file):
        async def are_all_members_repaired():
            paths = map(self.get_blob_path, self.cluster.sequencers)
            return all(path.exists() and path.read_bytes() == expected_file for path in paths)

        await wait_until(are_all_members_repaired)
        await self.start_and_wait(self.cluster.node_ids)
        await self.check_replay(f"{ARENA_ID}:1")

    def make_foreign_file(self):
        """Returns a file for BLOB_PATH with a valid checksum and compression, but other content."""
        file = self.get_blob_path(1).with_name(f"{ARENA_ID}.history.1").read_bytes()
        return append_checksum(BLOB_PATH, file[:-BLOB_CHECKSUM_BYTES])

    async def force_recovery(self, survivor_id):
        async def has_forced_recovery():
            arguments = "force-recovery", "--accept-data-loss"
            return (await self.cluster.run_log_command(survivor_id, *arguments))[0] == 0

        async def has_arena():
            return (await self.cluster.run_admin_command("arena", "show", ARENA_ID))[0] == 0

        await wait_until(has_forced_recovery)
        await wait_until(has_arena)


class UpgradedBlobsTest(BlobTest):
    async def test_files_of_a_deleted_arena_remain_only_in_the_reported_copy(self):
        self.install_data("0.1.0/lagging")
        output = await self.migrate_and_start()
        directory = self.cluster.get_data_directory(LAGGING_ID)
        expected_paths = [
            f"{output['preserved_directories'][2]}/blobs/1/0/{DELETED_ARENA_ID}.scene"
        ]

        async def are_files_deleted():
            return list(map(str, directory.rglob(f"{DELETED_ARENA_ID}.*"))) == expected_paths

        await wait_until(are_files_deleted)

    async def test_only_intact_copy_repairs_the_other_members(self):
        self.install_data("0.1.0/lagging")
        self.damage_blob(1)
        intact_file = self.damage_blob(2)
        await migrate_directories(self.cluster, self.cluster.sequencers)
        self.cluster.start_nodes(self.cluster.node_ids)
        await self.check_all_members_have(intact_file)

    async def test_only_intact_copy_returns_from_the_quarantine_of_release_0_3_0(self):
        self.install_data("0.3.0/unverified")
        directory = self.cluster.get_data_directory(LAGGING_ID)
        intact_file = (directory / f"quarantine/1/unverified/0/{ARENA_ID}.scene").read_bytes()
        output = await self.migrate_and_start()
        self.assertEqual(output["directories"][2]["restored_blobs"], [f"{ARENA_ID}.scene"])
        await self.check_all_members_have(intact_file)

    async def test_only_intact_copy_returns_from_a_log_that_a_forced_recovery_abandons(self):
        cluster = self.cluster
        self.install_data("0.1.0/data", [1, 3])
        intact_file = self.damage_blob(1)
        await migrate_directories(cluster, [1, 3], "--missing-node", 2)
        cluster.start_nodes(set(cluster.node_ids) - {3})
        await self.force_recovery(1)
        cluster.start_nodes([3])
        await self.check_all_members_have(intact_file)

    async def test_blob_that_differs_from_the_current_members_is_replaced_and_preserved(self):
        self.install_data("0.1.0/lagging")
        path = self.get_blob_path(LAGGING_ID)
        expected_file = path.read_bytes()
        foreign_file = self.make_foreign_file()
        path.write_bytes(foreign_file)
        output = await self.migrate_and_start()
        await self.check_all_members_have(expected_file)
        with open(f"{output['preserved_directories'][2]}/{BLOB_PATH}", "rb") as file:
            self.assertEqual(file.read(), foreign_file)

    async def test_copy_that_matches_the_checksum_of_damaged_content_repairs_it(self):
        self.install_data("0.1.0/lagging")
        intact_file = self.get_blob_path(LAGGING_ID).read_bytes()
        for node_id in 1, 2:
            self.get_blob_path(node_id).write_bytes(bytes(16) + intact_file[16:])
        await migrate_directories(self.cluster, self.cluster.sequencers)
        self.cluster.start_nodes(self.cluster.node_ids)
        await self.check_all_members_have(intact_file)


class ForeignBlobTest(BlobTest):
    """Node 3 has a diverged clone's blob, and the cluster's own copies are damaged."""

    def install_foreign_blob(self, path=BLOB_PATH):
        foreign_file = self.make_foreign_file()
        (self.cluster.get_data_directory(LAGGING_ID) / path).write_bytes(foreign_file)
        return foreign_file

    async def check_blob_is_lost(self, unused_file, preserved_path=QUARANTINE_PATH):
        def read_files(pattern):
            return [path.read_bytes() for path in self.cluster.directory.glob(pattern)]

        async def is_lost_on_recovered_members():
            self.assertNotIn(unused_file, read_files(f"data-*/{BLOB_PATH}"))
            exit_code, status = await self.cluster.run_admin_command("status")
            if exit_code != 0:
                return False
            problems = set(filterfalse(ABSENT_NODE_PATTERN.fullmatch, status["problems"]))
            message = f"no member has the blob {ARENA_ID}.scene"
            return problems and all(message in problem for problem in problems)

        self.cluster.start_nodes(self.cluster.node_ids)
        await wait_until(is_lost_on_recovered_members)
        _, output = await self.cluster.run_admin_command("replay", ARENA_ID)
        self.assertEqual(output["error"]["code"], "corrupt_data")
        self.assertNotIn(unused_file, read_files(f"data-*/{BLOB_PATH}"))
        self.assertIn(unused_file, read_files(f"data-{LAGGING_ID}/{preserved_path}"))

    async def test_blob_of_a_lagging_member_repairs_nothing(self):
        self.install_data("0.1.0/lagging")
        foreign_file = self.install_foreign_blob()
        self.damage_blob(1)
        self.damage_blob(2)
        # A repetition finds the blob in the quarantine.
        for _ in range(2):
            output = await migrate_directories(self.cluster, self.cluster.sequencers)
        await self.check_blob_is_lost(foreign_file)
        self.assertEqual(output["directories"][2]["withheld_blobs"], [f"{ARENA_ID}.scene"])

    async def test_blob_in_the_quarantine_of_release_0_3_0_repairs_nothing(self):
        self.install_data("0.3.0/unverified")
        foreign_file = self.install_foreign_blob(QUARANTINE_PATH)
        await migrate_directories(self.cluster, self.cluster.sequencers)
        await self.check_blob_is_lost(foreign_file)

    async def check_blob_of_abandoned_log(self, first_migrated_ids, missing_ids):
        cluster = self.cluster
        self.install_data("0.1.0/data", [1, 3])
        foreign_file = self.install_foreign_blob()
        self.damage_blob(1)
        await migrate_directories(cluster, first_migrated_ids, "--missing-node", missing_ids)
        cluster.start_nodes(set(cluster.node_ids) - {3})
        await self.force_recovery(1)
        if 3 not in first_migrated_ids:
            cluster.kill_nodes(cluster.node_ids)
            await migrate_directories(cluster, cluster.sequencers)
        await self.check_blob_is_lost(foreign_file)

    async def test_blob_of_a_log_that_a_later_recovery_abandons_repairs_nothing(self):
        await self.check_blob_of_abandoned_log([1, 3], "2")

    async def test_blob_of_a_log_that_an_earlier_recovery_abandoned_repairs_nothing(self):
        await self.check_blob_of_abandoned_log([1], "2,3")

    async def test_replaced_blob_does_not_return_in_a_forced_recovery(self):
        cluster = self.cluster
        self.install_data("0.1.0/lagging")
        foreign_file = self.install_foreign_blob()
        await self.migrate_and_start()
        cluster.kill_nodes(cluster.node_ids)
        self.damage_blob(LAGGING_ID)
        for node_id in 1, 2:
            shutil.rmtree(cluster.get_data_directory(node_id))
        cluster.start_nodes(cluster.node_ids)
        await self.force_recovery(LAGGING_ID)
        await self.check_blob_is_lost(foreign_file, f"pre-migration-*/{BLOB_PATH}")

    async def test_unproven_copy_repairs_the_other_members_once_it_is_attested(self):
        cluster = self.cluster
        self.install_data("0.1.0/lagging")
        intact_file = self.get_blob_path(LAGGING_ID).read_bytes()
        for node_id in 1, 2:
            self.get_blob_path(node_id).unlink()
        await migrate_directories(cluster, cluster.sequencers)
        await self.check_blob_is_lost(intact_file)
        cluster.kill_nodes(cluster.node_ids)
        await migrate_directories(cluster, cluster.sequencers, "--attest-blobs")
        cluster.start_nodes(cluster.node_ids)
        await self.check_all_members_have(intact_file)

    async def test_files_of_an_arena_that_only_the_clone_has_are_preserved(self):
        cluster = self.cluster
        self.install_data("0.1.0/lagging")
        directory, path = cluster.get_data_directory(LAGGING_ID), "blobs/1/0/90001.scene"
        content = (directory / BLOB_PATH).read_bytes()[:-BLOB_CHECKSUM_BYTES]
        only_copy = append_checksum(path, content)
        (directory / path).write_bytes(only_copy)
        output = await self.migrate_and_start()
        # The second start shows any deletion that follows the member's recovery.
        cluster.kill_nodes(cluster.node_ids)
        await self.start_and_wait(cluster.node_ids)
        self.assertFalse((directory / path).exists())
        self.assertEqual(Path(output["preserved_directories"][2], path).read_bytes(), only_copy)
