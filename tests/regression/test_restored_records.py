"""Restores of arena records that take too long to produce, and are therefore edited in a backup."""

import shutil
import time

import xxhash
from client import messages
from fixture import CONNECTION_ERROR, wait_until
from record_fixture import (
    RecordTest,
    call_zstd,
    encode_field,
    encode_fixed64_field,
    read_fixed64_field,
    read_frame,
)

# Field numbers of ArenaRecord, ArenaProperties, ParticipantRecord and ArenaDescription.
PROPERTIES, PARTICIPANTS, FIRST_TICK, START_DIGEST, CHANGE_COUNT = 2, 6, 18, 19, 22
KEEPS_RUNNING, BLOB_DIGESTS = 29, 91
IDEMPOTENCY_KEY = 3
SUBJECT, NAME = 1, 30
HISTORY_ID, NEXT_BLOB_NAME = 20, 23
# Of ArenaRecord, ArenaAccess and ShareLink.
ACCESS, LINKS, LINK_ID, EXPIRES_AT, PARTICIPANT_LIMIT = 30, 1, 1, 4, 5


class TrimmedHistoryTest(RecordTest):
    async def test_repeated_save_of_trimmed_ticks_returns_the_experiment(self):
        await self.pause_arena(self.arena_id)
        # Stores the start state that a history with first_tick=5 needs.
        ticks = "--first-tick", 5, "--last-tick", 9
        await self.check_command("experiment", "save", self.arena_id, "Kept", *ticks)
        path = f"{self.arena}/experiments"
        body = {"name": "Trimmed", "first_tick": 2, "last_tick": 4}
        saved = await self.call(self.admin, "POST", path, body)
        await self.check_command("backup", self.backup_directory)
        frame = read_frame(self.find_entry(self.arena_id) / f"{self.arena_id}.start.5")
        digest = xxhash.xxh3_64_intdigest(call_zstd("ZSTD_decompress", frame))
        self.merge_into_record(
            encode_field(FIRST_TICK, 5) + encode_fixed64_field(START_DIGEST, digest)
        )
        await self.replace_cluster()
        await self.check_command("restore", self.backup_directory)
        failure = await self.get_failure("arena", "log", self.arena_id, "--first-tick", 2)
        self.assertIn("begins at tick 5", failure)
        self.assertEqual(await self.call(self.admin, "POST", path, body), saved)


class MissingDigestTest(RecordTest):
    """Releases 0.1.0 and 0.2.0 stored no digests of the blobs that they copied."""

    async def save_experiment(self, body_quota):
        async def has_verified_first_tick():
            return (await self.cluster.api.get_arena(self.arena_id))["verified_tick"] >= 10

        action = {"action": "set_permissions", "body_quota": body_quota}
        await self.call(self.admin, "POST", f"{self.arena}/actions", action)
        await wait_until(has_verified_first_tick)
        await self.check_command("experiment", "save", self.arena_id, "Trial", "--first-tick", 10)
        await self.check_command("backup", self.backup_directory)
        return self.find_entry(self.arena_id) / f"{self.arena_id}.start.10"

    def remove_digest(self, path):
        digest = xxhash.xxh3_64_intdigest(read_frame(path))
        entry = encode_field(1, path.name.encode()) + encode_fixed64_field(2, digest)
        prefix, suffix = self.read_record().split(encode_field(BLOB_DIGESTS, entry))
        self.write_record(prefix + suffix)

    async def asyncSetUp(self):
        await super().asyncSetUp()
        await self.copy_disks()
        earlier_file = (await self.save_experiment(body_quota=3)).read_bytes()
        shutil.rmtree(self.backup_directory)
        await self.roll_back_disks()
        path = await self.save_experiment(body_quota=7)
        self.assertNotEqual(path.read_bytes(), earlier_file)
        self.remove_digest(path)
        path.write_bytes(earlier_file)

    async def test_restore_refuses_a_blob_of_the_other_history(self):
        await self.replace_cluster()
        self.assertIn("--attest-complete", await self.get_failure("restore", self.backup_directory))
        self.assertEqual(await self.list_arena_ids(), [])

    async def test_next_backup_replaces_a_blob_of_the_other_history(self):
        expected_replay = await self.check_command("replay", f"{self.arena_id}:1")
        await self.check_command("backup", self.backup_directory)
        await self.replace_cluster()
        await self.check_command("restore", self.backup_directory)
        self.assertEqual(await self.check_command("replay", f"{self.arena_id}:1"), expected_replay)


class LargeRecordTest(RecordTest):
    PARTICIPANT_COUNT = 60_000
    DISPLAY_NAME = b"N" * 128

    async def test_all_participants_keep_their_names(self):
        await self.check_command("backup", self.backup_directory)
        name = encode_field(NAME, self.DISPLAY_NAME)
        participants = b"".join(
            encode_field(PARTICIPANTS, encode_field(SUBJECT, b"%0128d" % index) + name)
            for index in range(self.PARTICIPANT_COUNT)
        )
        self.merge_into_record(participants)
        await self.replace_cluster()
        await self.check_command("restore", self.backup_directory)
        self.cluster.kill_nodes(self.cluster.node_ids)
        await self.start_cluster()
        self.backup_directory.rename(self.cluster.directory / "restored_backup")
        await self.check_command("backup", self.backup_directory)
        self.assertEqual(self.read_record().count(participants), 1)


class LinkWithoutNonceTest(RecordTest):
    async def test_link_of_another_cluster_with_the_same_ids_opens_nothing(self):
        expiry_time = int(time.time()) + 3600
        fields = {LINK_ID: 1, EXPIRES_AT: expiry_time, PARTICIPANT_LIMIT: 10}
        link = b"".join(encode_field(*field) for field in fields.items())
        await self.check_command("backup", self.backup_directory)
        self.merge_into_record(encode_field(ACCESS, encode_field(LINKS, link)))
        await self.replace_cluster()
        await self.check_command("restore", self.backup_directory, "--merge")
        claims = {"role": "student", "arena": self.arena_id, "link": 1}
        # The second is a link as `up` of 0.2.0 printed it.
        for grantor, exp in ("ada", expiry_time), ("demo", expiry_time - 60):
            token = self.cluster.sign_token(**claims, grantor=grantor, exp=exp)
            identity, _, _ = await self.connect_student({"token": token})
            view = await self.open_view(identity)
            while (message := await view.recv())[0] != messages.FRAME:
                self.assertNotEqual(message[0], CONNECTION_ERROR)
        await self.expect_revoked(
            self.cluster.sign_token(**claims, grantor="ada", sub="guest", exp=expiry_time + 1)
        )


class ReplacedRestoreTest(RecordTest):
    async def test_late_blob_of_a_replaced_restore_is_refused(self):
        await self.check_command("backup", self.backup_directory)
        await self.replace_cluster()
        entry = self.find_entry(self.arena_id)
        serial_number, partition_id = divmod(self.arena_id, 10_000)
        query = f"partition_id={partition_id}&serial_number={serial_number + 10_000}"
        await self.call(self.admin, "POST", f"/v1/restore/reservation?{query}")
        path = entry / f"{self.arena_id}.scene"
        targets = []
        for revision in (1, 2):
            key = encode_field(IDEMPOTENCY_KEY, f"restore-{entry.name}:{revision}".encode())
            record = self.read_record() + encode_field(PROPERTIES, key)
            target = f"/v1/restore/record?partition_id={partition_id}"
            description = await self.call(self.admin, "POST", target, record)
            self.assertIn(encode_field(NEXT_BLOB_NAME, path.name.encode()), description)
            history_id = read_fixed64_field(description, HISTORY_ID)
            query = f"arena_id={self.arena_id}&name={path.name}&history_id={history_id}"
            targets.append(f"/v1/restore/blob?{query}")
        errors = [
            await self.get_error(self.admin, "POST", target, read_frame(path)) for target in targets
        ]
        self.assertEqual(errors, ["conflict", None])

    async def upload_unfinished_copy(self, *, has_same_scene, has_digests=True):
        """Makes a backup, and leaves a copy in an empty cluster that has stored only a scene."""
        # Each command is applied in a later tick than the previous one.
        for _ in range(4):
            await self.pause_arena(self.arena_id)
        ticks = "--first-tick", 2, "--last-tick", 4
        await self.check_command("experiment", "save", self.arena_id, "Trial", *ticks)
        await self.check_command("backup", self.backup_directory)
        await self.replace_cluster()
        entry = self.find_entry(self.arena_id)
        path = entry / f"{self.arena_id}.scene"
        if not has_digests:
            # A digest under an unused name equals an absent one.
            record = self.read_record()
            self.assertEqual(record.count(path.name.encode()), 1)
            self.write_record(record.replace(path.name.encode(), path.name.upper().encode()))
        serial_number, partition_id = divmod(self.arena_id, 10_000)
        query = f"partition_id={partition_id}&serial_number={serial_number + 10_000}"
        await self.call(self.admin, "POST", f"/v1/restore/reservation?{query}")
        key = encode_field(IDEMPOTENCY_KEY, f"restore-{entry.name}:1".encode())
        record = self.read_record() + encode_field(PROPERTIES, key)
        target = f"/v1/restore/record?partition_id={partition_id}"
        description = await self.call(self.admin, "POST", target, record)
        history_id = read_fixed64_field(description, HISTORY_ID)
        query = f"arena_id={self.arena_id}&name={path.name}&history_id={history_id}"
        frame = read_frame(path) if has_same_scene else call_zstd("ZSTD_compress", b"other", 1)
        description = await self.call(self.admin, "POST", f"/v1/restore/blob?{query}", frame)
        next_name = f"{self.arena_id}.start.2"
        self.assertIn(encode_field(NEXT_BLOB_NAME, next_name.encode()), description)

    async def check_changed_ids(self, expected_ids, *options):
        summary = await self.check_command("restore", self.backup_directory, *options)
        self.assertEqual([change["old_id"] for change in summary["changed_ids"]], expected_ids)

    async def test_blob_name_is_not_reused_for_other_content(self):
        await self.upload_unfinished_copy(has_same_scene=False)
        await self.check_changed_ids([self.arena_id])

    async def test_blob_name_of_a_deleted_copy_is_not_reused_for_other_content(self):
        await self.upload_unfinished_copy(has_same_scene=False)
        await self.call(self.admin, "DELETE", f"{self.arena}?delete_experiments=true")
        await self.check_changed_ids([self.arena_id])

    async def test_id_is_kept_if_the_blobs_of_a_deleted_copy_match(self):
        await self.upload_unfinished_copy(has_same_scene=True)
        await self.call(self.admin, "DELETE", f"{self.arena}?delete_experiments=true")
        await self.check_changed_ids([])

    async def test_id_is_kept_if_the_stored_blobs_match(self):
        await self.upload_unfinished_copy(has_same_scene=True)
        await self.check_changed_ids([])

    async def test_id_is_kept_if_the_stored_blobs_match_files_without_digests(self):
        await self.upload_unfinished_copy(has_same_scene=True, has_digests=False)
        await self.check_changed_ids([], "--attest-complete")


class TrialCopyWithoutRevisionTest(RecordTest):
    async def upload_trial_copy(self):
        """Uses the idempotency key of 0.2.0, and the revision of a copy that has kept running."""
        entry = self.find_entry(self.arena_id)
        key = encode_field(IDEMPOTENCY_KEY, f"restore-{entry.name}".encode())
        record = self.read_record() + encode_field(PROPERTIES, key)
        record += encode_field(CHANGE_COUNT, 1_000_000)
        serial_number, partition_id = divmod(self.arena_id, 10_000)
        query = f"partition_id={partition_id}&serial_number={serial_number + 10_000}"
        await self.call(self.admin, "POST", f"/v1/restore/reservation?{query}")
        target = f"/v1/restore/record?partition_id={partition_id}"
        description = await self.call(self.admin, "POST", target, record)
        paths = list(entry.glob(f"{self.arena_id}.*"))
        for _ in paths:
            (path,) = [
                path
                for path in paths
                if encode_field(NEXT_BLOB_NAME, path.name.encode()) in description
            ]
            target = f"/v1/restore/blob?arena_id={self.arena_id}&name={path.name}"
            description = await self.call(self.admin, "POST", target, read_frame(path))

    async def check_difference(self, method, target, body=None):
        """Sends the request between the trial's backup and the final one."""
        await self.check_command("backup", self.backup_directory)
        await self.call(self.admin, method, target, body)
        final_directory = self.cluster.directory / "final"
        await self.check_command("backup", final_directory)
        await self.replace_cluster()
        await self.upload_trial_copy()
        # The copy's own changes raise all its counts above those of the final backup.
        await self.create_link(self.admin, self.arena, "student")
        for _ in range(3):
            await self.pause_arena(self.arena_id)
        self.assertIn("older backup", await self.get_failure("restore", final_directory))
        summary = await self.check_command("restore", self.backup_directory)
        self.assertEqual(summary["skipped_arena_count"], 1)

    async def test_copy_that_lacks_only_a_link_revocation_is_reported(self):
        link = await self.create_link(self.admin, self.arena, "student")
        await self.check_difference("DELETE", f"{self.arena}/links/{link['id']}")

    async def test_copy_with_another_link_of_the_same_id_is_reported(self):
        await self.check_difference("POST", f"{self.arena}/links", {"role": "student"})

    async def test_copy_with_other_commands_is_reported(self):
        await self.check_difference("POST", f"{self.arena}/actions", {"action": "lock_spawning"})

    async def check_copy_is_skipped(self):
        summary = await self.check_command("restore", self.backup_directory, "--merge")
        self.assertEqual(summary["skipped_arena_count"], 1)

    async def open_named_session(self, name):
        token = self.cluster.sign_token(role="student", sub="ada", arena=self.arena_id, name=name)
        session, error = await self.open_session(token)
        self.assertIsNone(error)
        await session.close()

    async def check_edited_backup(self, field, edit_record):
        """`edit_record` makes the backup a later one of a release that records no revisions."""
        await self.check_command("backup", self.backup_directory)
        await self.replace_cluster()
        await self.upload_trial_copy()
        await self.check_copy_is_skipped()
        self.write_record(edit_record(self.read_record()))
        self.assertIn(field, await self.get_failure("restore", self.backup_directory, "--merge"))

    async def test_copy_with_another_name_is_reported_unless_that_was_set_later(self):
        await self.open_named_session("Old name")
        await self.check_edited_backup(
            "display name", lambda record: record.replace(b"Old name", b"New name")
        )
        await self.open_named_session("Newest name")
        await self.check_copy_is_skipped()

    async def test_copy_with_another_setting_is_reported_unless_that_was_set_later(self):
        await self.check_edited_backup(
            "keeps_running", lambda record: record + encode_field(KEEPS_RUNNING, 1)
        )
        await self.call(self.admin, "POST", f"{self.arena}/settings", {"keeps_running": False})
        await self.check_copy_is_skipped()
