"""A backup of many arenas shares its syncs, and still replaces each arena's copy atomically."""

import asyncio
import fcntl
import os
import subprocess
import unittest.mock
from pathlib import Path

from backup_fixture import BackupClusterTest
from fixture import wait_until

ARENA_COUNT = 256


class BulkBackupTest(BackupClusterTest):
    async def asyncSetUp(self):
        await super().asyncSetUp()
        self.library = self.cluster.directory / "file_event_log.so"
        source = Path(__file__).with_name("file_event_log.cpp")
        subprocess.run(["g++", "-shared", "-fPIC", "-o", self.library, source], check=True)
        batches = await asyncio.gather(*(self.create_arenas(ARENA_COUNT // 8) for _ in range(8)))
        self.arena_ids = [arena_id for batch in batches for arena_id in batch]

    async def run_logged_backup(self, failed_sync_number=0):
        """Returns the exit code, the output, and the events in `arenas/` as (operation, path)."""
        log_path = self.cluster.directory / "events"
        log_path.write_text("")
        variables = {
            "LD_PRELOAD": str(self.library),
            "EVENT_LOG": str(log_path),
            "FAILED_SYNC_NUMBER": str(failed_sync_number),
        }
        with unittest.mock.patch.dict(os.environ, variables):
            exit_code, output = await self.cluster.run_admin_command(
                "backup", self.backup_directory
            )
        events = [line.split(" ", 1) for line in log_path.read_text().splitlines()]
        return exit_code, output, [e for e in events if e[0] == "syncfs" or "/arenas/" in e[1]]

    async def test_each_step_of_an_arena_is_synced_before_its_next(self):
        await self.check_command("backup", self.backup_directory)
        arena_id = self.arena_ids[0]
        await self.pause_arena(arena_id)
        await self.create_arenas(1)
        entry = self.find_entry(arena_id)
        (entry / f"{arena_id}.scene").rename(entry / f"{arena_id}.checkpoint.999999")

        exit_code, output, events = await self.run_logged_backup()
        self.assertEqual(exit_code, 0, output)
        steps = []
        for operation, path in events:
            step = f"{operation} record" if path.endswith("/record") else operation
            steps += [] if step in steps[-1:] else [step]
        expected_steps = [
            "write",
            "syncfs",
            "rename",
            "syncfs",
            "rename record",
            "syncfs",
            "unlink",
        ]
        self.assertEqual(steps, expected_steps)
        self.assertFalse(list(self.backup_directory.rglob("*.tmp")))
        await self.replace_cluster()
        summary = await self.check_command("restore", self.backup_directory)
        self.assertEqual(summary["arena_count"], ARENA_COUNT + 1)

    async def test_failed_sync_fails_the_backup_and_a_repetition_completes_it(self):
        for sync_number in 1, 2, 3:
            exit_code, output, _ = await self.run_logged_backup(sync_number)
            self.assertEqual(exit_code, 1, output)
            self.assertIn("cannot sync", output["error"]["message"])
            self.assertEqual((self.backup_directory / "status").read_text(), "incomplete\n")
            records = list(self.backup_directory.glob("arenas/*/record"))
            self.assertEqual(len(records), ARENA_COUNT if sync_number == 3 else 0)
        await self.check_command("backup", self.backup_directory)
        await self.replace_cluster()
        await self.check_command("restore", self.backup_directory)
        listing = await self.check_command("arena", "list")
        self.assertCountEqual([arena["id"] for arena in listing], self.arena_ids)

    @unittest.expectedFailure
    async def test_terminated_backup_keeps_the_arenas_that_it_copied(self) -> None:
        """A known issue: only a full batch or the end of the backup publishes the records."""
        log_path = self.cluster.directory / "events"
        os.mkfifo(log_path)
        api = self.cluster.api
        command = [self.cluster.binary, "backup", self.backup_directory]
        command += ["--url", api.gateway_urls[0], "--token", api.admin_token]
        variables = {
            "LD_PRELOAD": str(self.library),
            "EVENT_LOG": str(log_path),
            "FAILED_SYNC_NUMBER": "0",
        }
        with open(log_path, "r+b", buffering=0) as events:
            # The backup blocks once it is this many bytes of events ahead, so it cannot finish.
            fcntl.fcntl(events, fcntl.F_SETPIPE_SZ, 4096)
            os.set_blocking(events.fileno(), False)
            process = await asyncio.create_subprocess_exec(
                *command, env={**os.environ, **variables}, stdout=subprocess.DEVNULL
            )
            try:

                async def has_copied_a_quarter() -> bool:
                    events.read(4096)
                    records = list(self.backup_directory.glob("arenas/*/record*"))
                    return len(records) >= ARENA_COUNT // 4

                async def has_exited() -> bool:
                    events.read()
                    return process.returncode is not None

                await wait_until(has_copied_a_quarter)
                process.terminate()
                await wait_until(has_exited)
            finally:
                if process.returncode is None:
                    process.kill()
        summary = await self.check_command("backup", self.backup_directory)
        self.assertLess(summary["copied_arena_count"], ARENA_COUNT)
