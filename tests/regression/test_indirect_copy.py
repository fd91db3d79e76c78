"""`restore --arena` beside a copy of the arena that went through two restores."""

from backup_fixture import BackupClusterTest


class IndirectCopyTest(BackupClusterTest):
    """The copy of an older state does not block the restore of a deleted arena."""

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
        arguments = "restore", self.backup_directory, "--arena", arena_id
        self.exit_code, self.output = await self.cluster.run_admin_command(*arguments)
        if self.exit_code != 0:
            self.assertEqual(self.output["error"]["code"], "conflict", self.output)

    def test_last_state_of_deleted_arena_is_restored(self):
        self.assertEqual(self.exit_code, 0, self.output)
