"""The blobs of a member that lags at an upgrade from release 0.1.0.

In 0.1.0/lagging, node 3 was stopped after a snapshot of partition 1. The others then deleted an
arena and took another snapshot. Release 0.3.0 continued that data as 0.3.0/unverified, after the
remaining arena's scene had been damaged on nodes 1 and 2.
"""

import xxhash
from fixture import wait_until
from release_fixture import ReleaseDataTest, migrate_directories

LAGGING_ID = 3
ARENA_ID, DELETED_ARENA_ID = 10001, 20001
BLOB_PATH = f"blobs/1/0/{ARENA_ID}.scene"
BLOB_CHECKSUM_BYTES = 8


class UpgradedBlobsTest(ReleaseDataTest):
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

        async def has_forced_recovery():
            return (await cluster.run_log_command(1, "force-recovery", "--accept-data-loss"))[
                0
            ] == 0

        async def has_arena():
            return (await cluster.run_admin_command("arena", "show", ARENA_ID))[0] == 0

        await wait_until(has_forced_recovery)
        await wait_until(has_arena)
        cluster.start_nodes([3])
        await self.check_all_members_have(intact_file)

    async def test_blob_that_differs_from_the_current_members_is_replaced_and_preserved(self):
        self.install_data("0.1.0/lagging")
        path = self.get_blob_path(LAGGING_ID)
        expected_file = path.read_bytes()
        content = path.with_name(f"{ARENA_ID}.history.1").read_bytes()[:-BLOB_CHECKSUM_BYTES]
        checksum = xxhash.xxh3_64_intdigest(content, xxhash.xxh3_64_intdigest(BLOB_PATH))
        foreign_file = content + checksum.to_bytes(BLOB_CHECKSUM_BYTES, "little")
        path.write_bytes(foreign_file)
        output = await self.migrate_and_start()
        await self.check_all_members_have(expected_file)
        with open(f"{output['preserved_directories'][2]}/{BLOB_PATH}", "rb") as file:
            self.assertEqual(file.read(), foreign_file)
