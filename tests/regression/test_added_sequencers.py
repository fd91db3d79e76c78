"""Sequencers that join a cluster whose data an earlier release wrote."""

import shutil

from release_fixture import ReleaseDataTest, migrate_directories

ADDED_IDS = [4, 5]


class AddedSequencersTest(ReleaseDataTest):
    SPARE_COUNT = len(ADDED_IDS)

    async def check_foreign_directories(self, own_name, foreign_name):
        self.install_data(own_name, self.cluster.controllers)
        await migrate_directories(self.cluster, self.cluster.controllers)
        await self.start_and_wait([id for id in self.cluster.node_ids if id not in ADDED_IDS])
        expected_arenas = await self.list_arenas()
        self.install_data(foreign_name, ADDED_IDS, source_ids=[1, 2])
        for node_id in 2 * ADDED_IDS:
            await self.check_start_is_refused(node_id)
        self.cluster.power_off_nodes(ADDED_IDS)
        for node_id in ADDED_IDS:
            shutil.rmtree(self.cluster.get_data_directory(node_id))
        await self.start_and_wait(ADDED_IDS)
        self.assertEqual(await self.list_arenas(), expected_arenas)

    async def test_foreign_directories_with_disk_ids_are_refused(self):
        await self.check_foreign_directories("0.1.0/data", "0.2.0/data")

    async def test_foreign_directories_without_disk_ids_are_refused(self):
        await self.check_foreign_directories("0.1.0/data", "0.1.0/demoted")

    async def test_empty_directories_join_during_the_upgrade(self):
        self.install_data("0.2.0/data", self.cluster.controllers)
        await migrate_directories(self.cluster, self.cluster.controllers)
        self.cluster.start_nodes(ADDED_IDS)
        await self.start_and_wait(self.cluster.node_ids)
        self.assertNotEqual(await self.list_arenas(), {})
