"""`restore --merge` after a rollback that has lost one change of each arena."""

import asyncio
import unittest
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Any

from backup_fixture import BackupClusterTest
from fixture import HIBERNATION_TIMEOUT_S, wait_until


@dataclass
class Classroom:
    arena_id: int
    path: str
    student_token: str


class ClassroomBackupTest(BackupClusterTest):
    async def create_classroom(self) -> Classroom:
        body = {"name": "Race", "scene": {"kind": "collect"}}
        arena_id = (await self.call(self.admin, "POST", "/v1/arenas", body))["id"]
        path = f"/v1/arenas/{arena_id}"
        link = await self.create_link(self.admin, path, "student")
        tokens = [await self.join(link, name=name) for name in ("Ada", "Bob")]
        for token in tokens:
            session, error = await self.open_session(token)
            self.assertIsNone(error)
            await session.close()
        program = {"name": "main", "language": "python", "source": "one"}
        await self.call(tokens[0], "POST", f"{path}/programs", program)
        classroom = Classroom(arena_id, path, tokens[0])
        await self.approve_name(classroom, 1, "Ada")
        return classroom

    async def approve_name(self, classroom: Classroom, participant_id: int, name: str) -> None:
        body = {"names": [{"id": participant_id, "name": name}]}
        await self.call(self.admin, "POST", f"{classroom.path}/names", body)

    async def save_versions(self, room: Classroom, base_versions: range, source: str) -> None:
        for version in base_versions:
            body = {"source": f"{source} {version}", "base_version": version}

            async def is_saved() -> bool:
                path = f"{room.path}/programs/1"
                status, response = await self.request(room.student_token, "POST", path, body)
                self.assertIn(status, (200, 201, 429), response)
                return bool(status != 429)

            await wait_until(is_saved)

    async def wait_for_hibernation(self) -> None:
        async def are_hibernated() -> bool:
            arenas = (await self.call(self.admin, "GET", "/v1/arenas"))["arenas"]
            return all(arena["state"] == "hibernated" for arena in arenas)

        await wait_until(are_hibernated, HIBERNATION_TIMEOUT_S)


class MergeLossTest(ClassroomBackupTest):
    async def test_only_arenas_that_lost_a_change_fail(self) -> None:
        def send(method: str, suffix: str, body: Any = None) -> Callable[[Classroom], Awaitable]:
            return lambda room: self.call(room.student_token, method, room.path + suffix, body)

        changes = {
            "version": send("POST", "/programs/1", {"source": "two", "base_version": 1}),
            "run": send("POST", "/inputs", {"round": 1, "program_id": 1, "version": 1}),
            "keys": send("POST", "/inputs", {"round": 1, "uses_keys": True}),
            "withdrawal": lambda room: self.approve_name(room, 1, ""),
            "deletion": lambda room: self.call(self.admin, "DELETE", f"{room.path}/programs/1"),
        }
        classrooms = {name: await self.create_classroom() for name in changes}
        spared = await self.create_classroom()
        await self.wait_for_hibernation()
        await self.copy_disks()
        for name, change in changes.items():
            await change(classrooms[name])
        await self.check_command("backup", self.backup_directory)
        await self.roll_back_disks()

        for change in changes.values():
            await change(spared)
        for classroom in classrooms.values():
            await self.approve_name(classroom, 2, "Bob")
            for _ in range(5):
                await self.pause_arena(classroom.arena_id)
        await self.wait_for_hibernation()
        for name, classroom in classrooms.items():
            with self.subTest(name):
                arguments = self.backup_directory, "--arena", classroom.arena_id
                self.assertIn("lacks changes", await self.get_failure("restore", *arguments))
        arguments = self.backup_directory, "--arena", spared.arena_id
        self.assertEqual(
            (await self.check_command("restore", *arguments))["skipped_arena_count"], 1
        )

    async def test_lost_version_is_reported_after_its_replacement_was_dropped(self) -> None:
        lost, spared = await self.create_classroom(), await self.create_classroom()
        await self.save_versions(spared, range(1, 2), "kept")
        await self.wait_for_hibernation()
        await self.copy_disks()
        await self.save_versions(lost, range(1, 2), "lost")
        await self.check_command("backup", self.backup_directory)
        await self.roll_back_disks()

        # A program keeps 32 versions, so `spared` drops only the backup's older one.
        await asyncio.gather(
            self.save_versions(lost, range(1, 34), "other"),
            self.save_versions(spared, range(2, 33), "other"),
        )
        await self.wait_for_hibernation()
        arguments = "restore", self.backup_directory, "--arena"
        failure = await self.get_failure(*arguments, lost.arena_id)
        self.assertIn("version=2 of program_id=1", failure)
        summary = await self.check_command(*arguments, spared.arena_id)
        self.assertEqual(summary["skipped_arena_count"], 1)


class MergeAfterRestoreTest(ClassroomBackupTest):
    async def move_to_new_cluster(self, directory_name: str) -> None:
        directory = self.cluster.directory / directory_name
        await self.check_command("backup", directory)
        await self.replace_cluster()
        await self.check_command("restore", directory)

    async def test_older_backup_is_skipped_after_its_version_was_dropped(self) -> None:
        classroom = await self.create_classroom()
        await self.check_command("backup", self.backup_directory)
        await self.save_versions(classroom, range(1, 34), "later")
        self.cluster.kill_nodes(self.cluster.sequencers)
        await self.start_cluster()
        for directory_name in "newer", "newest":
            await self.move_to_new_cluster(directory_name)
            summary = await self.check_command("restore", self.backup_directory, "--merge")
            self.assertEqual(summary["skipped_arena_count"], 1)

    @unittest.expectedFailure
    async def test_older_backup_is_skipped_after_an_incremental_backup_was_restored(self) -> None:
        """Known issue U31: the record of an unchanged arena keeps the lineage of its first copy."""
        classroom = await self.create_classroom()
        await self.wait_for_hibernation()
        weekly_directory = self.cluster.directory / "weekly"

        async def is_arena_created_in_same_partition() -> bool:
            (arena_id,) = await self.create_arenas(1)
            return bool(arena_id % 10_000 == classroom.arena_id % 10_000)

        async def is_record_kept_after_weekly_backup() -> bool:
            await self.check_command("backup", self.backup_directory)
            record_path = self.find_entry(classroom.arena_id) / "record"
            record = record_path.read_bytes()
            # A creation in the classroom's partition advances the log position.
            await wait_until(is_arena_created_in_same_partition)
            await self.check_command("backup", weekly_directory)
            await self.check_command("backup", self.backup_directory)
            return bool(record_path.read_bytes() == record)

        await wait_until(is_record_kept_after_weekly_backup, HIBERNATION_TIMEOUT_S)
        await self.replace_cluster()
        await self.check_command("restore", self.backup_directory)
        await self.save_versions(classroom, range(1, 34), "later")
        await self.move_to_new_cluster("newest")
        await self.check_command("restore", weekly_directory, "--merge")

    async def test_version_that_was_lost_before_the_restored_backup_is_reported(self) -> None:
        classroom = await self.create_classroom()
        await self.wait_for_hibernation()
        await self.copy_disks()
        await self.save_versions(classroom, range(1, 2), "lost")
        await self.check_command("backup", self.backup_directory)
        await self.roll_back_disks()
        await self.save_versions(classroom, range(1, 34), "other")
        await self.move_to_new_cluster("newer")
        failure = await self.get_failure("restore", self.backup_directory, "--merge")
        self.assertIn("version=2 of program_id=1", failure)
