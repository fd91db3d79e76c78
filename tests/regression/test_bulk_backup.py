"""A backup of many arenas shares its syncs, and still replaces each arena's copy atomically."""

import asyncio
import contextlib
import fcntl
import os
import signal
import subprocess
import unittest.mock
from collections.abc import AsyncIterator
from io import FileIO
from pathlib import Path

from backup_fixture import BackupClusterTest
from fixture import wait_until

ARENA_COUNT = 256
BATCH_DURATION_MAX_S = 30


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

    @contextlib.asynccontextmanager
    async def block_backup(self) -> AsyncIterator[tuple[asyncio.subprocess.Process, FileIO]]:
        """Yields a backup that has copied a quarter, and the events whose reading continues it."""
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
        with FileIO(log_path, "r+") as events:
            # The backup blocks once it is this many bytes of events ahead, so it cannot finish.
            fcntl.fcntl(events, fcntl.F_SETPIPE_SZ, 4096)
            os.set_blocking(events.fileno(), False)
            process = await asyncio.create_subprocess_exec(
                *command, env={**os.environ, **variables}, stdout=subprocess.DEVNULL
            )
            try:
                await self.continue_backup(events, "record*", ARENA_COUNT // 4)
                yield process, events
            finally:
                if process.returncode is None:
                    process.kill()
                await process.wait()

    async def continue_backup(self, events: FileIO, pattern: str, file_count_min: int) -> None:
        async def has_files() -> bool:
            events.read(4096)
            return len(list(self.backup_directory.glob(f"arenas/*/{pattern}"))) >= file_count_min

        await wait_until(has_files)

    async def test_terminated_backup_keeps_the_arenas_that_it_copied(self) -> None:
        async with self.block_backup() as (process, events):

            async def has_exited() -> bool:
                events.read(4096)
                return process.returncode is not None

            process.terminate()
            await wait_until(has_exited)
        self.assertEqual(process.returncode, -signal.SIGTERM)
        self.assertEqual((self.backup_directory / "status").read_text(), "incomplete\n")
        summary = await self.check_command("backup", self.backup_directory)
        self.assertLess(summary["copied_arena_count"], ARENA_COUNT)

    async def test_slow_backup_commits_a_batch_before_its_end(self) -> None:
        async with self.block_backup() as (process, events):
            await asyncio.sleep(BATCH_DURATION_MAX_S)
            lines = bytearray()

            async def has_exited() -> bool:
                has_ended = process.returncode is not None
                lines.extend(events.readall() or b"")
                return has_ended

            await wait_until(has_exited)
        self.assertEqual(process.returncode, 0)
        # Each batch has three.
        self.assertGreater(lines.count(b"syncfs -"), 3)

    async def test_restore_of_an_incomplete_backup_without_a_record_fails(self) -> None:
        self.assertEqual((await self.run_logged_backup(failed_sync_number=1))[0], 1)
        await self.replace_cluster()
        self.assertIn("has no arena", await self.get_failure("restore", self.backup_directory))
