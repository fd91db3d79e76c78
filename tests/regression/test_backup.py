"""`tickarena backup` succeeds only if its directory then holds the cluster's history."""

import asyncio
import fcntl
import os
import subprocess

from backup_fixture import BackupClusterTest, read_files
from fixture import BINARY, TIMEOUT_S


class BackupTest(BackupClusterTest):
    async def assert_backup_is_refused(self):
        expected_files = read_files(self.backup_directory)
        self.assertIn("new directory", await self.get_failure("backup", self.backup_directory))
        self.assertEqual(read_files(self.backup_directory), expected_files)

    async def test_directory_is_locked_before_the_first_request(self):
        await self.check_command("backup", self.backup_directory)
        descriptor = os.open(self.backup_directory, os.O_RDONLY)
        self.addCleanup(os.close, descriptor)
        writers = asyncio.Queue()
        server = await asyncio.start_server(lambda _, writer: writers.put(writer), "127.0.0.1")
        self.addCleanup(server.close)
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        process = subprocess.Popen(
            [BINARY, "backup", self.backup_directory, "--url", url, "--token", self.admin]
        )
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)
        self.addCleanup((await asyncio.wait_for(writers.get(), TIMEOUT_S)).close)
        with self.assertRaises(BlockingIOError):
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)

    async def test_rollback_of_all_disks_is_refused_despite_a_higher_revision(self):
        (arena_id,) = await self.create_arenas(1)
        await self.copy_disks()
        await self.create_link(self.admin, f"/v1/arenas/{arena_id}", "teacher")
        await self.check_command("backup", self.backup_directory)
        await self.roll_back_disks()
        for _ in range(3):
            await self.pause_arena(arena_id)
        await self.assert_backup_is_refused()

    async def test_arenas_that_a_forced_recovery_lost_are_kept_and_merged(self):
        await self.start_cluster()
        kept_ids = await self.create_arenas(1)
        await self.copy_disks()
        self.cluster.kill_nodes([1])
        lost_ids = await self.create_arenas(4)
        await self.check_command("backup", self.backup_directory)
        await self.force_recovery(1)
        self.assertEqual(await self.list_arena_ids(), kept_ids)
        await self.assert_backup_is_refused()

        summary = await self.check_command("restore", self.backup_directory, "--merge")
        self.assertEqual(summary["skipped_arena_count"], 1)
        self.assertCountEqual(await self.list_arena_ids(), kept_ids + lost_ids)

    async def test_lost_arena_is_not_retired_as_deleted(self):
        await self.create_arenas(1)
        await self.copy_disks()
        await self.create_arenas(1)
        await self.check_command("backup", self.backup_directory)
        await self.roll_back_disks()
        await self.assert_backup_is_refused()

    async def test_directory_is_kept_after_the_only_arena_is_deleted_and_restored(self):
        (arena_id,) = await self.create_arenas(1)
        await self.check_command("backup", self.backup_directory)
        await self.check_command("arena", "delete", arena_id)
        await self.assert_backup_is_refused()
        await self.check_command("restore", self.backup_directory, "--arena", arena_id)
        await self.assert_backup_is_refused()
        self.assertIn("deleted", await self.get_failure("backup", self.backup_directory))

    async def test_expired_arena_is_erased_although_writes_fail(self):
        _, deleted_id = await self.create_arenas(2)
        await self.check_command("backup", self.backup_directory)
        await self.call(self.admin, "DELETE", f"/v1/arenas/{deleted_id}")
        await self.check_command("backup", self.backup_directory)
        self.assertEqual(len(list(self.backup_directory.glob("deleted/*-*"))), 1)
        (self.backup_directory / "status.tmp").symlink_to("/dev/full")
        failure = await self.get_failure("backup", self.backup_directory, "--keep-deleted-days", 0)
        self.assertIn("No space left", failure)
        self.assertEqual(list(self.backup_directory.glob("deleted/*-*")), [])

    async def test_files_of_other_programs_are_ignored(self):
        (arena_id,) = await self.create_arenas(1)
        (self.backup_directory / "@eaDir").mkdir(parents=True)
        await self.check_command("backup", self.backup_directory)
        for directory in self.backup_directory / "arenas", self.find_entry(arena_id):
            (directory / ".DS_Store").touch()
            (directory / "@eaDir/index").mkdir(parents=True)
        await self.pause_arena(arena_id)
        await self.check_command("backup", self.backup_directory)
        await self.replace_cluster()
        await self.check_command("restore", self.backup_directory)
        self.assertEqual(await self.list_arena_ids(), [arena_id])

    async def test_missing_file_of_an_unchanged_arena_is_copied_again(self):
        (arena_id,) = await self.create_arenas(1)
        await self.check_command("backup", self.backup_directory)
        scene_file = self.find_entry(arena_id) / f"{arena_id}.scene"
        scene_file.unlink()
        await self.check_command("backup", self.backup_directory)
        self.assertTrue(scene_file.exists())

    async def test_empty_number_is_a_usage_error(self):
        command = [BINARY, "backup", self.backup_directory, "--keep-deleted-days", ""]
        command += ["--url", self.url, "--token", self.admin]
        result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
        self.assertEqual(result.returncode, 2)
        self.assertIn("--keep-deleted-days: expected a number", result.stderr)

    async def test_number_with_leading_zeros_is_decimal(self):
        await self.check_command("backup", self.backup_directory)
        failure = await self.get_failure("restore", self.backup_directory, "--arena", "010")
        self.assertIn("arena_id=10", failure)

    async def test_verification_covers_deleted_arenas(self):
        _, deleted_id = await self.create_arenas(2)
        await self.check_command("backup", self.backup_directory)
        await self.call(self.admin, "DELETE", f"/v1/arenas/{deleted_id}")
        await self.check_command("backup", self.backup_directory, "--verify")
        (path,) = self.backup_directory.glob("deleted/*/*.scene")
        path.write_bytes(path.read_bytes()[:-1])
        self.assertIn(
            path.name, await self.get_failure("backup", self.backup_directory, "--verify")
        )

    async def test_revocation_that_a_rollback_lost_stays_in_the_backup(self):
        await self.copy_disks()
        await self.call(self.admin, "POST", "/v1/revocations", {"subject": "mallory"})
        await self.check_command("backup", self.backup_directory)
        await self.roll_back_disks()
        await self.check_command("backup", self.backup_directory)
        self.assertIn("mallory", (self.backup_directory / "revocations.json").read_text())
