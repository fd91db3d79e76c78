"""A backup of many arenas shares its syncs, and still replaces each arena's copy atomically."""

import asyncio
import os
import subprocess
import unittest.mock
from pathlib import Path

from backup_fixture import BackupClusterTest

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
