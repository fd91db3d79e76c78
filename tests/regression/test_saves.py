"""A save, or a read of the log, covers the requested ticks or fails."""

import signal

from backup_fixture import BackupClusterTest
from fixture import REPOSITORY, wait_until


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

    async def test_save_without_an_end_does_not_repeat_one_with_an_end(self):
        (arena_id,) = await self.create_arenas(1)
        for _ in range(3):
            await self.pause_arena(arena_id)
        path = f"/v1/arenas/{arena_id}/experiments"
        await self.call(self.admin, "POST", path, {"name": "Trial", "last_tick": 2})
        self.assertEqual(
            await self.get_error(self.admin, "POST", path, {"name": "Trial"}), "conflict"
        )

    async def test_save_without_simulators_can_be_retried(self):
        (arena_id,) = await self.create_arenas(1)
        arena = f"/v1/arenas/{arena_id}"
        await self.call(self.admin, "POST", f"{arena}/settings", {"keeps_running": True})
        await self.pause_arena(arena_id)
        self.cluster.stop_nodes(self.cluster.simulators)
        error = await self.get_error(self.admin, "POST", f"{arena}/experiments", {"name": "Trial"})
        self.assertEqual(error, "unavailable")

    async def test_command_line_fork_needs_the_last_action_or_a_tick(self):
        (arena_id,) = await self.create_arenas(1)
        arena = f"/v1/arenas/{arena_id}"
        await self.call(self.admin, "POST", f"{arena}/settings", {"keeps_running": True})
        await self.pause_arena(arena_id)
        self.cluster.stop_nodes(self.cluster.simulators)
        exit_code, output = await self.cluster.run_admin_command("arena", "fork", arena_id)
        self.assertEqual(exit_code, 1, output)
        self.assertEqual(output["error"]["code"], "unavailable")
        tick = (await self.call(self.admin, "GET", arena))["verified_tick"]
        await self.check_command("arena", "fork", arena_id, "--tick", tick)

    async def test_default_fork_and_export_have_the_last_action(self):
        (arena_id,) = await self.create_arenas(1)
        arena = f"/v1/arenas/{arena_id}"

        async def fork_arena():
            return await self.call(self.admin, "POST", f"{arena}/fork", {})

        async def copy_through_file():
            path = self.cluster.directory / "whole.experiment"
            path.write_bytes(await self.call(self.admin, "GET", f"{arena}/file"))
            imported = await self.check_command("experiment", "import", path)
            return await self.check_command("arena", "fork", imported["arena_id"])

        for quota, copy_arena in enumerate([fork_arena, copy_through_file] * 4, 1):
            action = {"action": "set_permissions", "body_quota": quota}
            await self.call(self.admin, "POST", f"{arena}/actions", action)
            path = f"/v1/arenas/{(await copy_arena())['id']}/controls"
            with self.subTest(copy_arena.__name__):
                self.assertEqual((await self.call(self.admin, "GET", path))["body_quota"], quota)

    async def test_export_needs_no_simulator(self):
        (arena_id,) = await self.create_arenas(1)
        arena = f"/v1/arenas/{arena_id}"
        await self.call(self.admin, "POST", f"{arena}/settings", {"keeps_running": True})
        await self.pause_arena(arena_id)
        self.cluster.stop_nodes(self.cluster.simulators)
        path = self.cluster.directory / "whole.experiment"
        tick = (await self.call(self.admin, "GET", arena))["tick"]
        arguments = "experiment", "export", arena_id, path
        exit_code, output = await self.cluster.run_admin_command(*arguments)
        self.assertEqual(exit_code, 1, output)
        self.assertEqual(output["error"]["code"], "unavailable")
        self.assertIn("may lack acknowledged commands", output["error"]["message"])
        self.assertGreater(path.stat().st_size, 0)
        self.cluster.signal_nodes(self.cluster.simulators, signal.SIGCONT)

        async def is_exported():
            return (await self.cluster.run_admin_command(*arguments))[0] == 0

        await wait_until(is_exported)
        imported = await self.check_command("experiment", "import", path)
        self.assertGreater(imported["last_tick"], tick)

    async def test_import_finds_its_restored_arena(self):
        path = REPOSITORY / "tests/releases/0.1.0/lesson.experiment"
        imported = await self.check_command("experiment", "import", path)
        await self.check_command("backup", self.backup_directory)
        await self.replace_cluster()
        await self.check_command("restore", self.backup_directory)
        self.assertEqual(await self.check_command("experiment", "import", path), imported)


class UnverifiedDownloadTest(BackupClusterTest):
    async def test_download_reports_unverified_ticks(self):
        (arena_id,) = await self.create_arenas(1)
        arena = f"/v1/arenas/{arena_id}"
        await self.call(self.admin, "POST", f"{arena}/settings", {"keeps_running": True})
        await self.pause_arena(arena_id)
        await self.call(self.admin, "POST", f"{arena}/experiments", {"name": "Trial"})
        self.cluster.stop_nodes(self.cluster.simulators)
        action = {"action": "set_permissions", "body_quota": 7}
        await self.call(self.admin, "POST", f"{arena}/actions", action)
        self.assertEqual(await self.get_error(self.admin, "GET", f"{arena}/file"), "unavailable")
        # These need no simulator.
        await self.call(self.admin, "GET", f"{arena}/experiments/1/file")
        await self.call(self.admin, "GET", f"{arena}/history")
        await self.check_command("backup", self.backup_directory)

        self.cluster.signal_nodes(self.cluster.simulators, signal.SIGCONT)
        path = self.cluster.directory / "whole.experiment"
        path.write_bytes(await self.cluster.api.fetch_bytes("GET", f"{arena}/file"))
        imported = await self.check_command("experiment", "import", path)
        fork = await self.check_command("arena", "fork", imported["arena_id"])
        controls = await self.call(self.admin, "GET", f"/v1/arenas/{fork['id']}/controls")
        self.assertEqual(controls["body_quota"], 7)
