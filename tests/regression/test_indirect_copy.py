"""`restore --arena` beside a copy of the arena that went through two restores."""

from backup_fixture import BackupClusterTest


class IndirectCopyTest(BackupClusterTest):
    """The copy lacks an experiment that the newer backup has."""

    async def asyncSetUp(self):
        await super().asyncSetUp()
        arena_id, _ = await self.create_arenas(2)
        arena = f"/v1/arenas/{arena_id}"
        older_directory = self.cluster.directory / "older"
        copy_directory = self.cluster.directory / "copy"
        await self.pause_arena(arena_id)
        await self.check_command("backup", older_directory)
        await self.call(self.admin, "POST", f"{arena}/experiments", {"name": "Trial"})
        await self.check_command("backup", self.backup_directory)
        await self.call(self.admin, "DELETE", f"{arena}?delete_experiments=true")
        await self.check_command("restore", older_directory, "--arena", arena_id)
        await self.check_command("backup", copy_directory)
        await self.replace_cluster()
        await self.check_command("restore", copy_directory)
        self.arena_id, self.older_directory = arena_id, older_directory
        self.present_ids = await self.list_arena_ids()

    async def test_last_state_of_deleted_arena_is_restored_once(self):
        for _ in range(2):
            arguments = "restore", self.backup_directory, "--arena", self.arena_id
            summary = await self.check_command(*arguments)
            self.assertEqual(summary["experiment_count"], 1)
            self.assertCountEqual(await self.list_arena_ids(), [*self.present_ids, self.arena_id])
        # Only a restore that reserves ids and begins a generation writes this file.
        self.assertTrue((self.backup_directory / "last_restore.json").exists())
        await self.check_command("replay", self.arena_id)

    async def test_state_that_the_copy_has_is_skipped(self):
        await self.check_command("restore", self.older_directory, "--arena", self.arena_id)
        self.assertEqual(await self.list_arena_ids(), self.present_ids)

    async def test_merge_does_not_duplicate_the_arena(self):
        failure = await self.get_failure("restore", self.backup_directory, "--merge")
        self.assertIn("older backup", failure)
        self.assertEqual(await self.list_arena_ids(), self.present_ids)
