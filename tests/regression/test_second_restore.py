"""What a restore concludes from the arenas that an earlier restore has left in the cluster."""

from backup_fixture import OWN_COMPLETE_BACKUP, BackupClusterTest

SEQUENTIAL_ID = 10001


class SecondRestoreTest(BackupClusterTest):
    async def test_copy_with_a_random_id_does_not_prove_the_backups_origin(self):
        await self.check_command(
            "restore", self.extract_first_release("release"), *OWN_COMPLETE_BACKUP
        )
        (random_id,) = await self.create_arenas(1)
        await self.check_command("backup", self.backup_directory)
        await self.replace_cluster()

        async def restore_both_arenas(origin):
            arguments = "restore", self.backup_directory, "--arena"
            await self.check_command(*arguments, random_id)
            self.assertIn("--origin", await self.get_failure(*arguments, SEQUENTIAL_ID))
            summary = await self.check_command(*arguments, SEQUENTIAL_ID, "--origin", origin)
            return [change["old_id"] for change in summary["changed_ids"]]

        self.assertEqual(await restore_both_arenas("this-cluster"), [])

        await self.replace_cluster()
        await self.create_arenas(1)
        local_directory = self.cluster.directory / "local"
        await self.check_command("backup", local_directory)
        await self.replace_cluster()
        await self.check_command("restore", local_directory)
        self.assertEqual(await restore_both_arenas("other-cluster"), [SEQUENTIAL_ID])
        local_token = self.cluster.sign_token(role="teacher", sub="ada", arena=SEQUENTIAL_ID)
        self.assertEqual(await self.get_error(local_token, "POST", "/v1/join"), "not_found")

    async def test_copy_from_after_a_rollback_does_not_hide_the_lost_changes(self):
        (arena_id,) = await self.create_arenas(1)
        arena = f"/v1/arenas/{arena_id}"
        link = await self.create_link(self.admin, arena, "teacher")
        common_directory = self.cluster.directory / "common"
        await self.check_command("backup", common_directory)
        await self.copy_disks()
        await self.call(self.admin, "DELETE", f"{arena}/links/{link['id']}")
        await self.check_command("backup", self.backup_directory)
        await self.roll_back_disks()
        # The copy gets a higher revision than the backup from before the rollback.
        for _ in range(3):
            await self.create_link(self.admin, arena, "student")
        await self.pause_arena(arena_id)
        newer_directory = self.cluster.directory / "newer"
        await self.check_command("backup", newer_directory)
        await self.replace_cluster()
        await self.check_command("restore", newer_directory)
        failure = await self.get_failure("restore", self.backup_directory, "--merge")
        self.assertIn(f"arena_id={arena_id} from an older backup or another history", failure)
        summary = await self.check_command("restore", common_directory, "--merge")
        self.assertEqual(summary["skipped_arena_count"], 1)

    async def test_unfinished_copy_of_another_generation_releases_its_id(self):
        (arena_id,) = await self.create_arenas(1)
        link = await self.create_link(self.admin, f"/v1/arenas/{arena_id}", "student")
        earlier_directory = self.cluster.directory / "earlier"
        await self.check_command("backup", earlier_directory)
        await self.replace_cluster()
        await self.check_command("restore", earlier_directory)
        await self.check_command("backup", self.backup_directory)
        (self.find_entry(arena_id) / f"{arena_id}.scene").write_text("damaged content")
        await self.replace_cluster()
        self.assertIn("wrong checksum", await self.get_failure("restore", self.backup_directory))
        summary = await self.check_command("restore", earlier_directory, "--arena", arena_id)
        self.assertEqual(summary["changed_ids"], [])
        await self.join(link)

    async def test_older_backup_keeps_the_id_after_a_restore_failed_on_a_damaged_file(self):
        (arena_id,) = await self.create_arenas(1)
        link = await self.create_link(self.admin, f"/v1/arenas/{arena_id}", "student")
        earlier_directory = self.cluster.directory / "earlier"
        await self.check_command("backup", earlier_directory)
        # Each command is applied in a later tick than the previous one.
        for _ in range(4):
            await self.pause_arena(arena_id)
        for tick in 2, 3:
            ticks = "--first-tick", tick, "--last-tick", 4
            await self.check_command("experiment", "save", arena_id, f"From {tick}", *ticks)
        await self.check_command("backup", self.backup_directory)
        (self.find_entry(arena_id) / f"{arena_id}.start.3").write_text("damaged content")
        await self.replace_cluster()
        self.assertIn("wrong checksum", await self.get_failure("restore", self.backup_directory))
        summary = await self.check_command("restore", earlier_directory)
        self.assertEqual(summary["changed_ids"], [])
        await self.join(link)
