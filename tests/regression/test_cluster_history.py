"""Data directories of earlier releases and histories, and nodes that outlive a restore."""

import struct

from backup_fixture import BackupClusterTest
from fixture import wait_until
from release_fixture import install_release_data, migrate_directories

WAL_BLOCK_BYTES = 4096
RELEASE_NODE_IDS = range(1, 6)


class ClusterHistoryTest(BackupClusterTest):
    async def install_migrated_data(self, version, node_ids, name="data"):
        """Gives `node_ids` the directories of release `version`, migrated to a new history."""
        self.erase_sequencers(node_ids)
        install_release_data(self.cluster, f"{version}/{name}", node_ids)
        other_ids = set(RELEASE_NODE_IDS) - set(node_ids)
        await migrate_directories(self.cluster, node_ids, "--missing-node", *other_ids)

    async def wait_for_log_problem(self, node_id, expected_text):
        async def has_problem():
            return expected_text in str(await self.cluster.run_log_command(node_id, "status"))

        await wait_until(has_problem)

    async def check_foreign_directory(self, version, name="data"):
        arena_ids = await self.list_arena_ids()
        await self.install_migrated_data(version, [3], name)
        self.cluster.start_nodes([3])
        await self.wait_for_log_problem(3, "different cluster histories")
        self.erase_sequencers([3])
        await self.start_cluster()
        self.assertEqual(await self.list_arena_ids(), arena_ids)

    async def test_directory_of_an_earlier_release_does_not_join_a_new_cluster(self):
        await self.create_arenas(12)
        await self.check_foreign_directory("0.2.0")

    async def test_foreign_directory_does_not_join_an_upgraded_cluster(self):
        for version, foreign_version in ("0.2.0", "0.1.0"), ("0.1.0", "0.2.0"):
            await self.install_migrated_data(version, self.cluster.sequencers)
            await self.start_cluster()
            await self.check_foreign_directory(foreign_version)

    async def test_second_directory_of_the_first_release_does_not_join(self):
        await self.install_migrated_data("0.1.0", self.cluster.sequencers)
        await self.start_cluster()
        await self.check_foreign_directory("0.1.0", "demoted")

    async def test_two_empty_directories_pause_the_first_start_after_an_upgrade(self):
        await self.install_migrated_data("0.1.0", self.cluster.sequencers)
        directories = list(map(self.cluster.get_data_directory, [2, 3]))
        for directory in directories:
            directory.rename(directory.with_suffix(".unmounted"))
        self.cluster.start_nodes(self.cluster.sequencers)
        await self.wait_for_log_problem(1, "nodes [2, 3] have lost their logs")
        self.erase_sequencers([2, 3])
        for directory in directories:
            directory.with_suffix(".unmounted").rename(directory)
        await self.start_cluster()
        self.assertIn(10001, await self.list_arena_ids())

    async def test_upgraded_directory_has_a_version_that_earlier_releases_refuse(self):
        await self.install_migrated_data("0.2.0", self.cluster.sequencers)
        await self.start_cluster()
        for directory in map(self.cluster.get_data_directory, self.cluster.sequencers):
            content = b"".join(path.read_bytes() for path in directory.glob("log/wal-*"))
            offsets = range(0, len(content), WAL_BLOCK_BYTES)
            self.assertIn(2, {struct.unpack_from("<QI", content, offset)[1] for offset in offsets})

    async def test_simulators_that_outlive_a_restore_follow_the_new_leaders(self):
        arena_ids = await self.create_arenas(4)
        await self.check_command("backup", self.backup_directory)
        # The restart raises every term above that of a new cluster.
        self.cluster.kill_nodes(self.cluster.sequencers)
        await self.start_cluster()
        self.erase_sequencers(self.cluster.sequencers)
        await self.start_cluster()
        await self.check_command("restore", self.backup_directory)
        for arena_id in arena_ids:
            path = f"/v1/arenas/{arena_id}"
            action = await self.call(self.admin, "POST", f"{path}/actions", {"action": "pause"})

            async def is_applied():
                return (await self.call(self.admin, "GET", path))["verified_tick"] >= action["tick"]

            await wait_until(is_applied)
