"""`tickarena log export` turns a log that no cluster continues into a backup."""

import time

from backup_fixture import BackupClusterTest, read_files
from fixture import wait_until
from release_fixture import install_release_data, migrate_directories

# The controller and the arena partitions of the recorded data.
RELEASE_LOG_COUNT = 13


class LogExportTest(BackupClusterTest):
    async def export_log(self, directory, *options):
        return await self.cluster.run_command(
            "log", "export", directory, self.backup_directory, *options
        )

    async def import_export(self):
        """Returns the new id of each arena. A repetition must create no further one."""
        summary = await self.check_command("restore", self.backup_directory)
        arena_ids = await self.list_arena_ids()
        self.assertEqual(await self.check_command("restore", self.backup_directory), summary)
        self.assertEqual(await self.list_arena_ids(), arena_ids)
        self.assertIn("an exported log", await self.get_failure("backup", self.backup_directory))
        return {change["old_id"]: change["new_id"] for change in summary["changed_ids"]}

    async def wait_for_members(self, *node_ids):
        async def are_healthy():
            results = [await self.cluster.run_log_command(id, "status") for id in node_ids]
            return all(
                exit_code == 0
                and len(members) == RELEASE_LOG_COUNT
                and not any(member["problem"] for member in members)
                for exit_code, members in results
            )

        await wait_until(are_healthy)
        await self.wait_for_cluster()

    async def save_experiment(self, arena_id, name):
        await self.pause_arena(arena_id)
        experiment = await self.check_command("experiment", "save", arena_id, name)
        return await self.check_command("replay", experiment["source"])

    async def force_recovery(self):
        cluster = self.cluster

        async def has_forced_recovery():
            return (await cluster.run_log_command(1, "force-recovery", "--accept-data-loss"))[
                0
            ] == 0

        async def has_all_leaders():
            _, members = await cluster.run_log_command(1, "status")
            return all(member["leader_id"] for member in members)

        await wait_until(has_forced_recovery)
        await wait_until(has_all_leaders)

    async def start_with_release_data(self):
        cluster = self.cluster
        cluster.power_off_nodes(cluster.node_ids)
        install_release_data(cluster, "0.1.0/data", cluster.sequencers)
        await migrate_directories(cluster, cluster.sequencers)
        cluster.start_nodes(cluster.node_ids)
        await self.wait_for_members(1, 2, 3)

    async def test_changes_that_a_forced_recovery_abandoned_return_beside_the_live_arena(self):
        cluster = self.cluster
        (arena_id,) = await self.create_arenas(1)
        # Without node 3, the acknowledgement shows that the later survivor has the experiment.
        await self.start_cluster()
        cluster.kill_nodes([3])
        await self.wait_for_cluster()
        common_replay = await self.save_experiment(arena_id, "Common")
        await self.start_cluster()
        cluster.kill_nodes([1])
        await self.wait_for_cluster()
        abandoned_replay = await self.save_experiment(arena_id, "Abandoned")
        cluster.kill_nodes([3])
        self.erase_sequencers([2])
        cluster.start_nodes([1, 2])
        await self.force_recovery()
        await self.start_cluster()
        (directory,) = cluster.get_data_directory(3).glob(f"quarantine/lost-{arena_id % 10_000}-*")
        exit_code, output = await self.export_log(f"{directory}/")
        self.assertEqual(exit_code, 0, output)
        new_id = (await self.import_export())[arena_id]
        self.assertEqual(await self.check_command("replay", f"{new_id}:1"), common_replay)
        self.assertEqual(await self.check_command("replay", f"{new_id}:2"), abandoned_replay)
        await self.save_experiment(new_id, "Continued")
        experiments = await self.check_command("experiment", "list", arena_id)
        self.assertEqual([experiment["name"] for experiment in experiments], ["Common"])

    async def abandon_log_of_node_3(self):
        cluster = self.cluster
        cluster.power_off_nodes([1, 3])
        self.erase_sequencers([2])
        cluster.start_nodes([1, 2])
        await self.force_recovery()
        cluster.start_nodes([3])
        await self.wait_for_members(1, 2, 3)

    async def test_blob_of_a_later_log_never_replaces_one_that_the_quarantine_lacks(self):
        name = "10001.history.1"
        await self.start_with_release_data()
        await self.abandon_log_of_node_3()
        data_directory = self.cluster.get_data_directory(3)
        # The current log and a later quarantine have an intact blob of that name.
        self.assertTrue((data_directory / "blobs/1/0" / name).exists())
        later_directory = data_directory / f"quarantine/1/{int(time.time()) + 60}/0"
        later_directory.mkdir(parents=True)
        (data_directory / "quarantine/1/0/0" / name).rename(later_directory / name)
        (directory,) = data_directory.glob("quarantine/lost-1-*")
        exit_code, output = await self.export_log(directory)
        self.assertEqual(exit_code, 1, output)
        self.assertRegex(str(output["losses"]), f"arena_id=10001: .*{name}")
        self.assertEqual(list(self.backup_directory.glob("arenas/10001-*")), [])

    async def test_abandoned_log_keeps_the_shared_blobs_that_the_surviving_log_deletes(self):
        # A snapshot covers this arena, so its blobs are in no log entry.
        arena_id = 10001
        await self.start_with_release_data()
        replay = await self.check_command("replay", f"{arena_id}:1")
        await self.abandon_log_of_node_3()
        data_directory = self.cluster.get_data_directory(3)
        await self.call(self.admin, "DELETE", f"/v1/arenas/{arena_id}?delete_experiments=true")

        async def are_blobs_deleted():
            return not any(data_directory.glob(f"blobs/1/*/{arena_id}.*"))

        await wait_until(are_blobs_deleted)
        (directory,) = data_directory.glob("quarantine/lost-1-*")
        exit_code, output = await self.export_log(directory)
        self.assertEqual(exit_code, 0, output)
        new_id = (await self.import_export())[arena_id]
        self.assertEqual(await self.check_command("replay", f"{new_id}:1"), replay)

    async def test_log_of_a_member_that_was_declared_lost_is_exported_with_its_blobs(self):
        cluster = self.cluster
        # A snapshot covers this arena, so only the quarantine has its blobs.
        arena_id = 10001
        await self.start_with_release_data()
        replay = await self.check_command("replay", f"{arena_id}:1")
        cluster.power_off_nodes(cluster.sequencers)
        cluster.start_nodes([1, 2])

        async def has_declared_loss():
            await cluster.run_log_command(1, "declare-lost", 3, "--accept-data-loss")
            exit_code, members = await cluster.run_log_command(1, "status")
            return exit_code == 0 and all(member["leader_id"] for member in members)

        await wait_until(has_declared_loss)
        await self.wait_for_cluster()
        await self.call(self.admin, "DELETE", f"/v1/arenas/{arena_id}?delete_experiments=true")
        cluster.start_nodes([3])
        await self.wait_for_members(3)
        (directory,) = cluster.get_data_directory(3).glob(f"quarantine/lost-{arena_id % 10_000}-*")
        self.assertEqual((await self.export_log(directory))[0], 0)
        new_id = (await self.import_export())[arena_id]
        self.assertEqual(await self.check_command("replay", f"{new_id}:1"), replay)

    async def test_last_acknowledged_command_is_exported_from_a_killed_member(self):
        cluster = self.cluster
        (arena_id,) = await self.create_arenas(1)
        await self.start_cluster()
        cluster.kill_nodes([1])
        await self.wait_for_cluster()
        tick = (await self.check_command("arena", "lock", arena_id))["tick"]
        directory = cluster.get_data_directory(2)
        self.assertIn("in use by another process", str(await self.export_log(directory)))
        cluster.kill_nodes([2, 3])
        expected_files = read_files(directory)
        _, output = await self.export_log(directory, "--partition", arena_id % 10_000)
        (arena,) = output["arenas"]
        self.assertGreaterEqual(arena["last_tick"], max(tick, arena["committed_tick"]))
        self.assertTrue(read_files(directory) == expected_files)
        self.assertIn("holds a backup already", str(await self.export_log(directory)))
        await self.replace_cluster()
        new_id = (await self.import_export())[arena_id]
        await self.save_experiment(new_id, "Continued")
        self.assertEqual((await self.cluster.api.get_arena(new_id))["command_count"], 2)

    async def test_arena_with_a_lost_blob_is_reported_and_the_others_are_exported(self):
        self.cluster.kill_nodes([1])
        install_release_data(self.cluster, "0.1.0/data", [1])
        directory = self.cluster.get_data_directory(1)
        (directory / "blobs/1/0/10001.history.1").write_bytes(b"damaged content")
        exit_code, output = await self.export_log(directory)
        self.assertEqual(exit_code, 1)
        self.assertRegex(str(output["losses"]), "arena_id=10001: .* wrong checksum")
        await self.wait_for_cluster()
        self.assertCountEqual(await self.import_export(), [10002, 10003, 10006])
