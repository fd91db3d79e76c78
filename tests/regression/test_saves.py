"""A save, or a read of the log, covers the requested ticks or fails."""

from backup_fixture import BackupClusterTest


class SaveTest(BackupClusterTest):
    async def test_log_before_the_first_stored_tick_fails(self):
        (arena_id,) = await self.create_arenas(1)
        await self.pause_arena(arena_id)
        ticks = "--first-tick", 5, "--last-tick", 9
        await self.check_command("experiment", "save", arena_id, "Trial", *ticks)
        path = self.cluster.directory / "trial.experiment"
        await self.check_command("experiment", "export", f"{arena_id}:1", path)
        imported_id = (await self.check_command("experiment", "import", path))["arena_id"]
        failure = await self.get_failure("arena", "log", imported_id, "--first-tick", 1)
        self.assertIn("begins at tick 5", failure)
