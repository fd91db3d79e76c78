"""A restore or backup takes no outdated state of an arena for its latest one."""

import shutil

from backup_fixture import BackupClusterTest, read_files
from fixture import wait_until


class RolledBackArenaTest(BackupClusterTest):
    async def test_merge_reports_only_the_arena_that_lost_changes(self):
        changed_id, unchanged_id = await self.create_arenas(2)
        link = await self.create_link(self.admin, f"/v1/arenas/{changed_id}", "teacher")
        await self.copy_disks()
        await self.call(self.admin, "DELETE", f"/v1/arenas/{changed_id}/links/{link['id']}")
        await self.check_command("backup", self.backup_directory)
        arguments = "restore", self.backup_directory

        async def check_merge():
            for options in ["--merge"], ["--arena", changed_id]:
                failure = await self.get_failure(*arguments, *options)
                self.assertIn(f"first of 1 errors: arena_id={changed_id} lacks changes", failure)
            summary = await self.check_command(*arguments, "--arena", unchanged_id)
            self.assertEqual(summary["skipped_arena_count"], 1)

        summary = await self.check_command(*arguments, "--merge")
        self.assertEqual(summary["skipped_arena_count"], 2)
        await self.roll_back_disks()
        await check_merge()
        await self.force_recovery(self.cluster.sequencers[0])
        await check_merge()


class OverwrittenBackupCopyTest(BackupClusterTest):
    async def test_deleted_arena_has_its_latest_state(self):
        arena_id, _ = await self.create_arenas(2)
        copy_directory = self.cluster.directory / "copy"

        async def update_copy():
            await self.check_command("backup", self.backup_directory)
            shutil.copytree(self.backup_directory, copy_directory, dirs_exist_ok=True)

        async def count_restored_experiments():
            summary = await self.check_command("restore", copy_directory, "--arena", arena_id)
            restored_id = summary["changed_ids"][0]["new_id"]
            await self.check_command("arena", "delete", restored_id, "--delete-experiments")
            return summary["experiment_count"]

        await update_copy()
        await self.pause_arena(arena_id)
        await self.check_command("experiment", "save", arena_id, "Later", "--last-tick", 5)
        await self.check_command("backup", self.backup_directory)
        await self.check_command("arena", "delete", arena_id, "--delete-experiments")
        await update_copy()
        experiment_counts = [await count_restored_experiments()]
        await self.check_command("backup", copy_directory, "--verify")
        experiment_counts.append(await count_restored_experiments())
        self.assertEqual(experiment_counts, [1, 1])
        self.assertEqual(list(copy_directory.glob(f"arenas/{arena_id}-*")), [])


class MixedHistoriesTest(BackupClusterTest):
    async def test_restore_refuses_a_blob_of_the_other_history(self):
        (arena_id,) = await self.create_arenas(1)
        await self.copy_disks()
        name = f"{arena_id}.start.10"

        async def has_verified_first_tick():
            return (await self.cluster.api.get_arena(arena_id))["verified_tick"] >= 10

        async def save_experiment(body_quota):
            action = {"action": "set_permissions", "body_quota": body_quota}
            await self.call(self.admin, "POST", f"/v1/arenas/{arena_id}/actions", action)
            await wait_until(has_verified_first_tick)
            await self.check_command("experiment", "save", arena_id, "Trial", "--first-tick", 10)
            await self.check_command("backup", self.backup_directory)
            return (self.find_entry(arena_id) / name).read_bytes()

        earlier_file = await save_experiment(body_quota=3)
        shutil.rmtree(self.backup_directory)
        await self.roll_back_disks()
        self.assertNotEqual(await save_experiment(body_quota=7), earlier_file)
        # As after an interrupted copy of one backup over the other.
        (self.find_entry(arena_id) / name).write_bytes(earlier_file)
        await self.create_link(self.admin, f"/v1/arenas/{arena_id}", "student")
        await self.check_command("backup", self.backup_directory)
        mixed_directory = shutil.copytree(self.backup_directory, self.cluster.directory / "mixed")
        await self.check_command("backup", self.backup_directory, "--verify")

        await self.replace_cluster()
        self.assertIn(name, await self.get_failure("restore", mixed_directory))
        self.assertEqual(await self.list_arena_ids(), [])
        await self.check_command("restore", self.backup_directory)
        await self.check_command("replay", f"{arena_id}:1")


class OutdatedManifestTest(BackupClusterTest):
    async def test_listed_entry_does_not_replace_a_later_retired_one(self):
        arena_id, other_id = await self.create_arenas(2)
        copy_directory = self.cluster.directory / "copy"
        await self.check_command("backup", self.backup_directory)
        shutil.copytree(self.backup_directory, copy_directory)
        entry = self.find_entry(arena_id).name
        await self.create_link(self.admin, f"/v1/arenas/{arena_id}", "student")
        await self.check_command("backup", self.backup_directory)
        await self.check_command("arena", "delete", arena_id)
        await self.check_command("backup", self.backup_directory)
        # The update of the copy ends before manifest.json.
        shutil.copytree(self.backup_directory / "deleted", copy_directory / "deleted")

        expected_files = read_files(copy_directory)
        self.assertIn(f"deleted/{entry}", await self.get_failure("backup", copy_directory))
        self.assertEqual(read_files(copy_directory), expected_files)
        await self.replace_cluster()
        for options in [], ["--arena", arena_id]:
            failure = await self.get_failure("restore", copy_directory, *options)
            self.assertIn(f"deleted/{entry}", failure)
        self.assertEqual(await self.list_arena_ids(), [other_id])

        shutil.rmtree(copy_directory / "arenas" / entry)
        await self.check_command("restore", copy_directory, "--arena", arena_id)
        (restored_id,) = set(await self.list_arena_ids()) - {other_id}
        listing = await self.call(self.admin, "GET", f"/v1/arenas/{restored_id}/links")
        self.assertEqual(len(listing["links"]), 1)


class RolledBackDeletionTest(BackupClusterTest):
    async def asyncSetUp(self):
        await super().asyncSetUp()
        self.arena_id, _ = await self.create_arenas(2)
        await self.copy_disks()
        await self.check_command("backup", self.backup_directory)
        for _ in range(3):
            await self.create_link(self.admin, f"/v1/arenas/{self.arena_id}", "student")
        await self.check_command("backup", self.backup_directory)
        await self.check_command("arena", "delete", self.arena_id)
        await self.check_command("backup", self.backup_directory)
        await self.roll_back_disks()

    async def count_restored_links(self, directory):
        summary = await self.check_command("restore", directory, "--arena", self.arena_id)
        arena = f"/v1/arenas/{summary['changed_ids'][0]['new_id']}"
        links = (await self.call(self.admin, "GET", f"{arena}/links"))["links"]
        await self.call(self.admin, "DELETE", arena)
        return len(links)

    async def test_neither_history_replaces_the_other(self):
        await self.create_link(self.admin, f"/v1/arenas/{self.arena_id}", "student")
        refusal = await self.cluster.run_admin_command("backup", self.backup_directory)
        # The result of copying the new backup over a copy of the old one.
        new_directory = self.cluster.directory / "new"
        await self.check_command("backup", new_directory)
        shutil.copytree(self.backup_directory / "deleted", new_directory / "deleted")
        await self.check_command("arena", "delete", self.arena_id)
        self.assertEqual(await self.count_restored_links(new_directory), 1)
        await self.check_command("backup", new_directory)
        self.assertEqual(await self.count_restored_links(new_directory), 1)
        self.assertIn("another history", str(refusal))
        self.assertEqual(await self.count_restored_links(self.backup_directory), 3)
