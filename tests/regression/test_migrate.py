"""`tickarena migrate`, on data directories that the earlier releases wrote."""

import shutil
import subprocess
from pathlib import Path

from backup_fixture import read_files
from fixture import BINARY, wait_until
from release_fixture import ReleaseDataTest, migrate_directories, run_migrate


def read_relative_files(directory):
    return {path.relative_to(directory): content for path, content in read_files(directory).items()}


class MigrateTest(ReleaseDataTest):
    async def test_directories_are_refused_until_the_printed_code_is_confirmed(self):
        self.install_data("0.2.0/data")
        command = [
            BINARY,
            "migrate",
            "--config",
            *map(self.cluster.get_configuration_path, [1, 2, 3]),
        ]
        report = subprocess.run(command, capture_output=True, text=True)
        self.assertEqual(report.returncode, 1)
        self.assertRegex(report.stdout, r"data-1 +true +4 +\[2,3\] .* admin: Live")
        self.assertIn("would serve a foreign directory's arenas", report.stderr)
        for wrong_code in "", "yes":
            result = subprocess.run([*command, "--confirm", wrong_code], capture_output=True)
            self.assertEqual(result.returncode, 1)
        await self.check_start_is_refused(1)
        code = report.stderr.split("--confirm ")[1].split()[0]
        for expected_text in "also of deleted arenas", "No directory needs a migration":
            self.assertIn(
                expected_text, subprocess.check_output([*command, "--confirm", code], text=True)
            )
        await self.start_and_wait(self.cluster.node_ids)
        self.assertEqual(len(await self.list_arenas()), 4)
        self.assertIn("in use by another process", await self.get_refusal([1, 2, 3]))

    async def test_each_host_migrates_its_own_directory_with_the_others_inventories(self):
        cluster = self.cluster
        self.install_data("0.1.0/lagging")
        self.assertIn("nodes [2, 3] are members", await self.get_refusal([1]))
        paths = []
        for node_id in cluster.sequencers:
            _, output = await run_migrate(
                cluster, [node_id], "--write-inventory", cluster.directory
            )
            paths += output["inventory_files"]
        truncated_path = cluster.directory / "truncated"
        truncated_path.write_bytes(Path(paths[1]).read_bytes()[:-1])
        self.assertIn(
            "truncated: not an intact", await self.get_refusal([1], "--inventory", truncated_path)
        )
        _, plan = await run_migrate(cluster, [1], "--inventory", *paths)
        for node_id in cluster.sequencers:
            await self.check_start_is_refused(node_id)
            exit_code, output = await run_migrate(
                cluster, [node_id], "--inventory", *paths, "--confirm", plan["code"]
            )
            self.assertEqual(exit_code, 0, output)
            cluster.start_nodes([node_id])
        await self.start_and_wait(cluster.node_ids)
        self.assertEqual(await self.list_arenas(), {10001: "Kept"})
        await self.check_replay("10001:1")

    async def test_directory_that_was_missing_joins_the_history_in_a_later_migration(self):
        cluster = self.cluster
        self.install_data("0.1.0/data", [1, 2])
        await self.migrate_and_start([1, 2], "--missing-node", 3)
        expected_arenas = await self.list_arenas()
        cluster.power_off_nodes(cluster.node_ids)
        self.install_data("0.1.0/data", [3])
        await self.check_start_is_refused(3)
        await self.migrate_and_start()
        self.assertEqual(await self.list_arenas(), expected_arenas)

    async def test_member_that_an_earlier_forced_recovery_abandoned_rejoins(self):
        """Nodes 2 and 3 created an arena. Node 1 was then forced, with node 2 wiped and 3 down."""
        for version in "0.1.0", "0.2.0":
            self.cluster.kill_nodes(self.cluster.node_ids)
            self.install_data(f"{version}/forced")
            await self.migrate_and_start()
            self.assertCountEqual((await self.list_arenas()).values(), ["Kept", "Later"])
            await self.check_replay("10001:1")


class SeparateGroupsTest(ReleaseDataTest):
    """Clusters of release 0.1.0, in each of which nodes 4 to 6 share no partition with 1 to 3.

    In foreign-groups, each log that has an arena ends with a snapshot. twin-groups has another
    arena under one of those ids. Release 0.3.0 continued 0.1.0/groups as 0.3.0/groups.
    """

    SPARE_COUNT = 3
    GROUP_IDS = [4, 5, 6]
    OWN_ARENAS = {10007: "Own", 20012: "Own"}

    async def check_own_arenas(self):
        self.assertEqual(await self.list_arenas(), self.OWN_ARENAS)
        for arena_id in self.OWN_ARENAS:
            await self.check_replay(f"{arena_id}:1")

    async def test_foreign_directory_that_ends_with_a_snapshot_is_refused(self):
        self.install_data("0.1.0/twin-groups")
        self.install_data("0.1.0/foreign-groups", [6])
        await self.check_start_is_refused(6)
        refusal = await self.get_refusal(self.cluster.sequencers)
        self.assertIn("arena_id=10012 names different arenas", refusal)
        shutil.rmtree(self.cluster.get_data_directory(6))
        await self.migrate_and_start(self.cluster.sequencers[:-1], "--missing-node", 6)
        self.assertEqual(await self.list_arenas(), {10012: "Own"})
        await self.check_replay("10012:1")

    async def test_foreign_group_is_shown_and_not_served_without_a_confirmation(self):
        self.install_data("0.1.0/groups")
        self.install_data("0.1.0/foreign-groups", self.GROUP_IDS)
        _, plan = await run_migrate(self.cluster, self.cluster.sequencers)
        self.assertEqual(plan["directories"][3]["matching_nodes"], [5, 6])
        self.assertIn("Foreign", plan["directories"][3]["newest_arena"])
        for node_id in self.GROUP_IDS:
            await self.check_start_is_refused(node_id)

    async def test_wrong_confirmation_is_undone_from_the_preserved_directories(self):
        cluster = self.cluster
        self.install_data("0.1.0/groups")
        # The own members have deleted the only arena whose id this directory has too.
        self.install_data("0.1.0/foreign-groups", [6])
        directories = list(map(cluster.get_data_directory, cluster.sequencers))
        original_files = list(map(read_relative_files, directories))
        output = await self.migrate_and_start()
        await cluster.api.fetch_bytes("DELETE", "/v1/arenas/20012?delete_experiments=true")
        cluster.kill_nodes(cluster.node_ids)
        for directory, copy, files in zip(
            directories, output["preserved_directories"], original_files
        ):
            Path(copy, "complete").unlink()
            self.assertTrue(read_relative_files(Path(copy)) == files)
            abandoned_directory = directory.rename(directory.with_suffix(".wrong"))
            (abandoned_directory / Path(copy).name).rename(directory)
        shutil.rmtree(directories[-1])
        await self.migrate_and_start(cluster.sequencers[:-1], "--missing-node", 6)
        await self.check_own_arenas()

    async def test_group_that_adopted_no_history_under_release_0_3_0_gets_the_clusters(self):
        self.install_data("0.3.0/groups")
        await self.check_start_is_refused(4)
        self.assertIn("nodes [1, 2, 3] are members", await self.get_refusal(self.GROUP_IDS))
        await self.migrate_and_start()
        await self.check_own_arenas()

    async def test_group_of_another_migrated_cluster_is_not_served(self):
        cluster = self.cluster
        self.install_data("0.1.0/foreign-groups", self.GROUP_IDS)
        await migrate_directories(cluster, self.GROUP_IDS, "--missing-node", *cluster.controllers)
        self.install_data("0.3.0/groups", cluster.controllers)
        self.assertIn("different cluster histories", await self.get_refusal(cluster.sequencers))
        cluster.start_nodes(cluster.node_ids)

        async def are_refused():
            status = str(await cluster.run_admin_command("status"))
            text = "node_id={}: node.data_directory is of another cluster history"
            return all(text.format(node_id) in status for node_id in self.GROUP_IDS)

        await wait_until(are_refused)
        self.assertEqual((await cluster.run_admin_command("arena", "show", 10012))[0], 1)
