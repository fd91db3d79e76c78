"""`tickarena restore` succeeds only if the cluster then has the backup's content."""

import asyncio
import json
import shutil
import time
import unittest

from backup_fixture import OWN_COMPLETE_BACKUP, BackupClusterTest
from client import messages
from client.http_api import send_request
from client.wire import Reader
from fixture import BINARY, EPOCH_ENDED, TIMEOUT_S, receive_error, wait_until
from harness.cluster import Cluster

GENERATION_NOTICE = 4
NEW_GENERATION_REASON = 4


async def wait_for_message(view, *prefix):
    async with asyncio.timeout(TIMEOUT_S):
        while not (await view.recv()).startswith(bytes(prefix)):
            pass


async def wait_for_new_generation(view):
    await wait_for_message(view, messages.SNAPSHOT, NEW_GENERATION_REASON)
    await wait_for_message(view, messages.FRAME)


class GenerationTest(BackupClusterTest):
    async def get_generation(self, token):
        view = await self.connect(self.cluster.routers[0], "/v1/view")
        await view.send(messages.encode_subscribe(0, 0, token))
        generation = 0
        async with asyncio.timeout(TIMEOUT_S):
            while (message := await view.recv())[0] != messages.SNAPSHOT:
                if message[0] == GENERATION_NOTICE:
                    generation = Reader(message[1:]).read_varint()
        return generation

    async def restore_twice(self, uses_copy):
        """Returns both generations. The first is as from clocks that are ahead."""
        (arena_id,) = await self.create_arenas(1)
        token = self.cluster.sign_token(role="student", sub="ada", arena=arena_id)
        await self.check_command("backup", self.backup_directory)
        copy_directory = shutil.copytree(self.backup_directory, self.cluster.directory / "copy")
        await self.replace_cluster()
        query = f"partition_id={arena_id % 10_000}&served_generation={2**32}"
        await self.call(self.admin, "POST", f"/v1/restore/reservation?{query}")
        await self.check_command("restore", self.backup_directory)
        first_generation = await self.get_generation(token)
        await self.replace_cluster()
        await self.check_command("restore", copy_directory if uses_copy else self.backup_directory)
        return first_generation, await self.get_generation(token)


class RestoreTest(GenerationTest):
    async def test_copy_from_a_trial_restore_is_reported(self):
        arena_id, _ = await self.create_arenas(2)
        trial_directory = self.cluster.directory / "trial"
        await self.check_command("backup", trial_directory)
        await self.pause_arena(arena_id)
        await self.check_command("backup", self.backup_directory)
        await self.replace_cluster()
        await self.check_command("restore", trial_directory)
        failure = await self.get_failure("restore", self.backup_directory)
        self.assertIn("1 arenas were restored and 1 were not", failure)
        self.assertIn(f"arena_id={arena_id} from an older backup", failure)

    async def test_copy_from_after_a_forced_recovery_is_not_called_older(self):
        (arena_id,) = await self.create_arenas(1)
        earlier_directory = self.cluster.directory / "earlier"
        await self.check_command("backup", earlier_directory)
        await self.copy_disks()
        await self.create_link(self.admin, f"/v1/arenas/{arena_id}", "student")
        await self.check_command("backup", self.backup_directory)
        await self.roll_back_disks()
        await self.force_recovery(self.cluster.sequencers[0])
        newer_directory = self.cluster.directory / "newer"
        await self.check_command("backup", newer_directory)
        await self.replace_cluster()
        await self.check_command("restore", newer_directory)
        failure = await self.get_failure("restore", self.backup_directory, "--merge")
        self.assertIn(f"arena_id={arena_id} lacks changes", failure)
        self.assertNotIn("older", failure)
        summary = await self.check_command("restore", earlier_directory, "--merge")
        self.assertEqual(summary["skipped_arena_count"], 1)

    async def test_partial_copy_is_reported(self):
        missing_id, outdated_id, intact_id = await self.create_arenas(3)
        await self.check_command("backup", self.backup_directory)
        record_file = self.find_entry(outdated_id) / "record"
        outdated_record = record_file.read_bytes()
        await self.pause_arena(outdated_id)
        await self.check_command("backup", self.backup_directory)
        record_file.write_bytes(outdated_record)
        shutil.rmtree(self.find_entry(missing_id))
        await self.replace_cluster()
        failure = await self.get_failure("restore", self.backup_directory)
        self.assertIn(f"lacks arenas/{missing_id}", failure)
        self.assertEqual(await self.list_arena_ids(), [intact_id])

    async def test_damaged_revocations_are_reported_and_stay_in_force(self):
        arena_ids = await self.create_arenas(1)
        token = await self.create_account("mallory")
        await self.call(self.admin, "POST", "/v1/revocations", {"subject": "mallory"})
        await self.check_command("backup", self.backup_directory)
        for name in "revocations.json", "manifest.json":
            path = self.backup_directory / name
            content = path.read_bytes()
            await self.replace_cluster()
            for damaged_content in content.replace(b"mallory", b"lallory"), content[:-5]:
                path.write_bytes(damaged_content)
                self.assertIn(name, await self.get_failure("restore", self.backup_directory))
                self.assertEqual(await self.get_error(token, "GET", "/v1/arenas"), "token_revoked")
                self.assertEqual(await self.list_arena_ids(), arena_ids)
            path.write_bytes(content)

    async def test_arenas_keep_their_ids_in_any_order(self):
        arena_ids = await self.create_arenas(24)
        await self.check_command("backup", self.backup_directory)
        await self.replace_cluster()
        new_ids = await self.create_arenas(6)
        await self.check_command("restore", self.backup_directory, "--arena", max(arena_ids))
        summary = await self.check_command("restore", self.backup_directory, "--merge")
        self.assertEqual(summary["changed_ids"], [])
        self.assertCountEqual(await self.list_arena_ids(), arena_ids + new_ids)

    async def test_restore_waits_for_the_first_partition_of_a_new_cluster(self):
        await self.create_arenas(1)
        await self.check_command("backup", self.backup_directory)
        self.cluster.kill_nodes(self.cluster.node_ids)
        directory = self.cluster.directory / "new"
        directory.mkdir()
        cluster = self.enterContext(Cluster(BINARY, directory, 3, spare_count=2))
        for path in map(cluster.get_configuration_path, cluster.node_ids):
            path.write_text(path.read_text().replace("factor = 3", "factor = 5"))
        # The controller runs, but a partition needs all five sequencers.
        cluster.start_nodes(cluster.controllers + cluster.gateways)

        async def lacks_partition():
            url, target = cluster.api.gateway_urls[0], "/v1/backup/arenas?partition_id=1"
            return (await send_request(url, "GET", target, cluster.api.admin_token))[0] == 404

        await wait_until(lacks_partition)
        restore = asyncio.create_task(cluster.run_admin_command("restore", self.backup_directory))
        await asyncio.wait([restore], timeout=2)
        cluster.start_nodes(cluster.sequencers)
        exit_code, summary = await restore
        self.assertEqual((exit_code, summary.get("arena_count")), (0, 1), summary)

    async def test_merge_reports_damage_and_continues_from_a_newer_backup(self):
        (arena_id,) = await self.create_arenas(1)
        await self.check_command("backup", self.backup_directory)
        (self.find_entry(arena_id) / f"{arena_id}.scene").write_text("damaged content")
        link = await self.create_link(self.admin, f"/v1/arenas/{arena_id}", "student")
        newer_directory = self.cluster.directory / "newer"
        await self.check_command("backup", newer_directory)
        await self.replace_cluster()
        await self.create_arenas(1)
        failure = await self.get_failure("restore", self.backup_directory, "--merge")
        self.assertIn("wrong checksum", failure)
        await self.check_command("restore", newer_directory, "--merge")
        await self.join(link)

    async def test_ids_do_not_repeat_after_restores_of_one_backup_and_a_rollback(self):
        arena_ids = await self.create_arenas(2)
        await self.check_command("backup", self.backup_directory)
        for _ in range(2):
            await self.replace_cluster()
            await self.check_command("restore", self.backup_directory)
            arena_ids += await self.create_arenas(6)
        await self.copy_disks()
        arena_ids += await self.create_arenas(6)
        await self.roll_back_disks()
        arena_ids += await self.create_arenas(6)
        self.assertCountEqual(arena_ids, set(arena_ids))
        self.assertGreater(min(arena_ids[2:]) // 10_000, max(arena_ids[:2]) // 10_000 + 10_000)

    async def test_sequential_ids_are_kept_only_in_their_own_cluster(self):
        await self.create_arenas(1)
        await self.check_command("backup", self.backup_directory)
        release_directory = self.extract_first_release("release")
        await self.replace_cluster()
        for _ in range(2):
            summary = await self.check_command("restore", release_directory, *OWN_COMPLETE_BACKUP)
            self.assertEqual(summary["changed_ids"], [])
        await self.replace_cluster()
        await self.check_command("restore", self.backup_directory)
        for _ in range(2):
            merged = await self.check_command(
                "restore",
                release_directory,
                "--merge",
                "--attest-complete",
                "--origin=other-cluster",
            )
            self.assertEqual(len(merged["changed_ids"]), summary["arena_count"])
        self.assertEqual(len(await self.list_arena_ids()), summary["arena_count"] + 1)

    async def test_arena_that_runs_during_a_merge_continues(self):
        await self.create_arenas(1)
        await self.check_command("backup", self.backup_directory)
        await self.replace_cluster()
        arena = await self.create_arena(self.admin)
        _, _, view = await self.connect_student(
            await self.create_link(self.admin, arena, "student")
        )
        await wait_for_message(view, messages.FRAME)
        await self.check_command("restore", self.backup_directory, "--merge")
        await wait_for_new_generation(view)
        await self.call(self.admin, "POST", f"{arena}/actions", {"action": "reset"})

    async def test_restore_exceeds_a_generation_from_a_clock_that_was_ahead(self):
        (arena_id,) = await self.create_arenas(1)
        token = self.cluster.sign_token(role="student", sub="ada", arena=arena_id)
        query = f"partition_id={arena_id % 10_000}&served_generation={2**32}"
        await self.call(self.admin, "POST", f"/v1/restore/reservation?{query}")
        previous_generation = await self.get_generation(token)
        self.assertGreater(previous_generation, 2**32)
        await self.check_command("backup", self.backup_directory)
        await self.replace_cluster()
        await self.check_command("restore", self.backup_directory)
        self.assertGreater(await self.get_generation(token), previous_generation)

    async def test_restore_exceeds_the_generation_of_an_earlier_restore(self):
        self.assertLess(*await self.restore_twice(uses_copy=False))

    async def test_each_restore_begins_a_higher_generation(self):
        link = await self.create_link(self.admin, await self.create_arena(self.admin), "student")
        token = await self.join(link)
        await self.check_command("backup", self.backup_directory)
        previous_generation = 0
        for _ in range(2):
            # A generation is a time in seconds.
            await asyncio.gather(self.replace_cluster(), asyncio.sleep(1))
            await self.check_command("restore", self.backup_directory)
            generation = await self.get_generation(token)
            self.assertGreater(generation, previous_generation)
            previous_generation = generation

    async def test_arena_is_restored_without_its_damaged_checkpoint(self):
        (arena_id,) = await self.create_arenas(1)
        await self.pause_arena(arena_id)

        async def has_checkpoint():
            return (await self.call(self.admin, "GET", f"/v1/arenas/{arena_id}"))["checkpoint_tick"]

        await wait_until(has_checkpoint)
        await self.check_command("backup", self.backup_directory)
        path = next(self.find_entry(arena_id).glob("*.checkpoint.*"))
        path.write_bytes(path.read_bytes()[:-1])
        await self.replace_cluster()
        self.assertIn(path.name, await self.get_failure("restore", self.backup_directory))
        await self.pause_arena(arena_id)
        await self.check_command("replay", arena_id)

    async def test_arenas_of_a_larger_cluster_keep_their_ids(self):
        async def get_partition_count():
            return len((await self.call(self.admin, "GET", "/v1/cluster"))["partitions"])

        async def has_grown():
            return await get_partition_count() > initial_count

        initial_count = await get_partition_count()
        self.cluster.sequencers.append(4)
        self.cluster.write_configuration(4)
        self.cluster.start_nodes([4])
        await wait_until(has_grown)
        arena_ids = await self.create_arenas(1)
        while arena_ids[-1] % 10_000 < initial_count:
            arena_ids += await self.create_arenas(1)
        await self.check_command("backup", self.backup_directory)
        self.cluster.kill_nodes([4])
        self.cluster.sequencers.remove(4)
        await self.replace_cluster()
        summary = await self.check_command("restore", self.backup_directory)
        self.assertEqual((summary["arena_count"], summary["changed_ids"]), (len(arena_ids), []))

    async def test_merge_of_a_lost_arena_begins_a_generation(self):
        (kept_id,) = await self.create_arenas(1)
        await self.copy_disks()
        await self.create_arenas(1)
        await self.check_command("backup", self.backup_directory)
        await self.roll_back_disks()
        link = await self.create_link(self.admin, f"/v1/arenas/{kept_id}", "student")
        _, _, view = await self.connect_student(link)
        await wait_for_message(view, messages.FRAME)
        await self.check_command("restore", self.backup_directory, "--merge")
        await wait_for_new_generation(view)

    async def test_unverified_ticks_are_verified_after_a_restore(self):
        (arena_id,) = await self.create_arenas(1)
        arena = f"/v1/arenas/{arena_id}"
        await self.connect_student(await self.create_link(self.admin, arena, "student"))
        await self.pause_arena(arena_id)
        self.cluster.stop_nodes(self.cluster.simulators)
        await asyncio.sleep(0.3)
        expected_tick = (await self.call(self.admin, "GET", arena))["tick"]
        await self.check_command("backup", self.backup_directory)
        await self.replace_cluster()
        await self.check_command("restore", self.backup_directory)

        async def is_verified():
            return (await self.call(self.admin, "GET", arena))["verified_tick"] >= expected_tick

        await wait_until(is_verified)

    async def test_resuming_client_retries_until_the_restore(self):
        link = await self.create_link(self.admin, await self.create_arena(self.admin), "student")
        token = await self.join(link)
        await self.replace_cluster()
        self.assertEqual(await receive_error(await self.open_view(token)), "not_found")
        view = await self.connect(self.cluster.routers[0], "/v1/view")
        await view.send(messages.encode_subscribe(10, 1, token))
        self.assertEqual(await receive_error(view), "unavailable")
        session = await self.connect(self.cluster.gateways[0], "/v1/commands")
        await session.send(messages.encode_open_epoch(1, 2, 0, token))
        self.assertEqual((await asyncio.wait_for(session.recv(), TIMEOUT_S))[0], EPOCH_ENDED)


class RestoreOfTwoCopiesTest(GenerationTest):
    async def asyncSetUp(self):
        await super().asyncSetUp()
        self.generations = await self.restore_twice(uses_copy=True)

    @unittest.expectedFailure
    def test_second_restore_begins_a_higher_generation(self):
        self.assertLess(*self.generations)


class MergeOfDeletedArenaTest(BackupClusterTest):
    async def test_backups_from_before_and_after_a_restore_give_one_copy(self):
        deleted_id, kept_id = await self.create_arenas(2)
        await self.check_command("backup", self.backup_directory)
        await self.replace_cluster()
        await self.check_command("restore", self.backup_directory)
        await self.create_link(self.admin, f"/v1/arenas/{deleted_id}", "student")
        newer_directory = self.cluster.directory / "newer"
        await self.check_command("backup", newer_directory)
        await self.call(self.admin, "DELETE", f"/v1/arenas/{deleted_id}")

        await self.check_command("restore", newer_directory, "--merge")
        (copy_id,) = set(await self.list_arena_ids()) - {kept_id}
        await self.check_command("restore", self.backup_directory, "--merge")
        self.assertCountEqual(await self.list_arena_ids(), [copy_id, kept_id])

        await self.call(self.admin, "DELETE", f"/v1/arenas/{copy_id}")
        await self.check_command("restore", self.backup_directory, "--merge")
        failure = await self.get_failure("restore", newer_directory, "--merge")
        self.assertIn("from an older backup", failure)
        self.assertEqual(len(await self.list_arena_ids()), 2)


class MergeBesideCopyTest(GenerationTest):
    async def test_copy_is_recognized_after_another_restore(self):
        deleted_id, _ = await self.create_arenas(2)
        await self.check_command("backup", self.backup_directory)
        await self.call(self.admin, "DELETE", f"/v1/arenas/{deleted_id}")
        first = await self.check_command("restore", self.backup_directory, "--arena", deleted_id)
        expected_ids = await self.list_arena_ids()
        await self.check_command("backup", self.cluster.directory / "newer")
        await self.replace_cluster()
        await self.check_command("restore", self.cluster.directory / "newer")
        second = await self.check_command("restore", self.backup_directory, "--merge")
        self.assertCountEqual(await self.list_arena_ids(), expected_ids)
        self.assertEqual(second["changed_ids"], first["changed_ids"])

    async def test_merge_that_skips_a_copy_keeps_the_generation(self):
        deleted_id, kept_id = await self.create_arenas(2)
        token = self.cluster.sign_token(role="student", sub="ada", arena=kept_id)
        await self.check_command("backup", self.backup_directory)
        await self.replace_cluster()
        await self.check_command("restore", self.backup_directory)
        await self.check_command("backup", self.cluster.directory / "newer")
        await self.call(self.admin, "DELETE", f"/v1/arenas/{deleted_id}")
        await self.check_command("restore", self.cluster.directory / "newer", "--merge")
        generation = await self.get_generation(token)
        await self.check_command("restore", self.backup_directory, "--merge")
        # A restarted router has no cached generation.
        self.cluster.kill_nodes(self.cluster.routers)
        self.cluster.start_nodes(self.cluster.routers)
        await self.wait_for_cluster()
        self.assertEqual(await self.get_generation(token), generation)

    async def test_backup_of_an_arena_and_its_copy_restores_both(self):
        original_id, _ = await self.create_arenas(2)
        await self.check_command("backup", self.backup_directory)
        await self.call(self.admin, "DELETE", f"/v1/arenas/{original_id}")
        summary = await self.check_command("restore", self.backup_directory, "--arena", original_id)
        copy_id = summary["changed_ids"][0]["new_id"]
        await self.check_command("backup", self.cluster.directory / "newer")
        await self.replace_cluster()
        await self.check_command("restore", self.backup_directory)
        await self.check_command("restore", self.cluster.directory / "newer", "--arena", copy_id)
        await self.check_command("backup", self.cluster.directory / "both")
        await self.replace_cluster()
        await self.check_command("restore", self.cluster.directory / "both", "--arena", copy_id)
        await self.check_command("restore", self.cluster.directory / "both")
        self.assertLess({original_id, copy_id}, set(await self.list_arena_ids()))


class MergeBesideRunningArenaTest(GenerationTest):
    """A new generation resets a view, and ends its commands in flight with `outcome_unknown`."""

    async def create_student_token(self):
        (arena_id,) = await self.create_arenas(1)
        return self.cluster.sign_token(role="student", sub="ada", arena=arena_id)

    async def asyncSetUp(self):
        await super().asyncSetUp()
        merged_token = await self.create_student_token()
        lost_generation = await self.get_generation(merged_token)
        await self.check_command("backup", self.backup_directory)
        await self.replace_cluster()
        running_token = await self.create_student_token()
        self.previous_generation = await self.get_generation(running_token)
        await self.check_command("restore", self.backup_directory, "--merge")
        self.assertGreater(await self.get_generation(merged_token), lost_generation)
        # A restarted router has no cached generation.
        self.cluster.kill_nodes(self.cluster.routers)
        self.cluster.start_nodes(self.cluster.routers)
        await self.wait_for_cluster()
        self.generation = await self.get_generation(running_token)

    @unittest.expectedFailure
    def test_running_arena_keeps_its_generation(self):
        self.assertEqual(self.generation, self.previous_generation)


class OldBackupTest(BackupClusterTest):
    """Format 1 has no list of its arenas, no checksum of its revocations and no identity."""

    async def check_refusal(self, expected_text, *arguments):
        self.assertIn(expected_text, await self.get_failure("restore", *arguments))
        self.assertEqual(await self.list_arena_ids(), [])
        self.assertEqual((await self.call(self.admin, "GET", "/v1/revocations"))["revocations"], [])

    async def test_first_merged_backup_of_format_1_does_not_take_the_clusters_own_ids(self):
        arguments = self.extract_first_release("other_cluster"), "--merge"
        own_token = self.cluster.sign_token(role="teacher", sub="ada", arena=10001)
        await self.check_refusal("--origin", *arguments)
        await self.check_refusal("--origin", *arguments, "--attest-complete")
        await self.check_command(
            "restore", *arguments, "--attest-complete", "--origin=other-cluster"
        )
        self.assertEqual(len(await self.list_arena_ids()), 4)
        self.assertEqual(await self.get_error(own_token, "POST", "/v1/join"), "not_found")

    async def test_copy_without_an_arena_is_not_restored_without_an_attestation(self):
        directory = self.extract_first_release("release")
        shutil.rmtree(next(directory.glob("arenas/10006-*")))
        await self.check_refusal("3 arenas would be restored", directory)
        await self.check_refusal("--attest-complete", directory, "--origin=this-cluster")

    async def test_changed_revocation_is_not_restored_without_an_attestation(self):
        directory = self.extract_first_release("release")
        content = json.dumps(
            {"revocations": [{"subject": "mallory", "revoked_at": int(time.time())}]}
        )
        (directory / "revocations.json").write_text(content.replace("mallory", "lallory"))
        await self.check_refusal("a changed revocation", directory)


class BackupCopyTest(BackupClusterTest):
    async def test_partial_copy_of_format_1_is_not_called_complete(self):
        directory = self.extract_first_release("release")
        arguments = "restore", directory, *OWN_COMPLETE_BACKUP
        shutil.rmtree(next(directory.glob("arenas/*")))
        self.assertIsNone((await self.check_command(*arguments))["is_backup_complete"])
        for name in "arenas", "deleted":
            shutil.rmtree(directory / name, ignore_errors=True)
        self.assertIn("partial copy", await self.get_failure(*arguments, "--merge"))

    async def test_copy_over_an_older_copy_revives_no_deleted_arena(self):
        pruned_id, deleted_id, kept_id = await self.create_arenas(3)
        copy_directory = self.cluster.directory / "copy"

        async def update_copy(*options):
            await self.check_command("backup", self.backup_directory, *options)
            shutil.copytree(self.backup_directory, copy_directory, dirs_exist_ok=True)

        await update_copy()
        await self.call(self.admin, "DELETE", f"/v1/arenas/{pruned_id}")
        await update_copy("--keep-deleted-days", 0)
        await self.call(self.admin, "DELETE", f"/v1/arenas/{deleted_id}")
        await update_copy()
        await self.replace_cluster()
        failure = await self.get_failure("restore", copy_directory)
        self.assertIn(f"first of 1 errors: the manifest lacks arenas/{pruned_id}", failure)
        self.assertEqual(await self.list_arena_ids(), [kept_id])
        await self.check_command("restore", copy_directory, "--arena", pruned_id)
        self.assertCountEqual(await self.list_arena_ids(), [kept_id, pruned_id])


class ForeignRevocationTest(BackupClusterTest):
    async def test_merge_revokes_no_local_link_until_the_operator_does(self):
        admin = self.cluster.sign_token(role="admin", sub="admin")
        link = await self.create_link(admin, await self.create_arena(self.admin), "student")
        local_directory = self.cluster.directory / "local"
        await self.check_command("backup", local_directory)
        await self.replace_cluster()
        (arena_id,) = await self.create_arenas(1)
        body = {"subject": "admin"}
        await self.call(self.admin, "POST", "/v1/revocations", body)
        await self.check_command("backup", self.backup_directory)
        await self.replace_cluster()
        await self.check_command("restore", local_directory)

        arguments = "restore", self.backup_directory, "--arena", arena_id
        self.assertIn("subject=admin", await self.get_failure(*arguments))
        await self.join(link)
        self.assertNotIn(arena_id, await self.list_arena_ids())
        await self.call(self.admin, "POST", "/v1/revocations", body)
        await self.check_command(*arguments)
