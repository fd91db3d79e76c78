"""A repetition of a creation, fork or import returns the arena of the first request."""

from backup_fixture import BackupClusterTest
from fixture import wait_until


class RepeatedCreationTest(BackupClusterTest):
    async def create_with_key(self, token, key):
        body = {"name": "a", "scene": {}, "idempotency_key": key}
        return (await self.call(token, "POST", "/v1/arenas", body))["id"]

    async def test_creation_is_found_after_a_restore(self):
        arena_ids = [await self.create_with_key(self.admin, key) for key in "abcd"]
        await self.check_command("backup", self.backup_directory)
        await self.replace_cluster()
        await self.check_command("restore", self.backup_directory)
        self.assertEqual([await self.create_with_key(self.admin, key) for key in "abcd"], arena_ids)

    async def test_only_repetitions_pass_at_the_quota(self):
        owner = await self.create_account("ada")
        arena_id = await self.create_with_key(owner, "first")
        arena = f"/v1/arenas/{arena_id}"
        files = []
        for name in "ab":
            await self.pause_arena(arena_id)
            experiment = await self.call(owner, "POST", f"{arena}/experiments", {"name": name})
            target = f"{arena}/experiments/{experiment['id']}/file"
            files.append(await self.call(owner, "GET", target))

        async def fork_and_import():
            fork = await self.call(owner, "POST", f"{arena}/fork", {"idempotency_key": "fork"})
            imported = await self.call(owner, "POST", "/v1/experiments", files[0])
            return fork["id"], imported["arena_id"]

        arena_ids = await fork_and_import()
        for _ in range(197):
            await self.create_arena(owner)
        self.assertEqual(await self.create_with_key(owner, "first"), arena_id)
        self.assertEqual(await fork_and_import(), arena_ids)
        for target, body in [
            ("/v1/arenas", {"name": "a", "scene": {}, "idempotency_key": "other"}),
            (f"{arena}/fork", {"idempotency_key": "other"}),
            (f"{arena}/fork", {"name": "other"}),
            ("/v1/experiments", files[1]),
        ]:
            self.assertEqual(await self.get_error(owner, "POST", target, body), "limit_exceeded")


class ForkKeyTest(BackupClusterTest):
    async def fork_arena(self, arena_id):
        target = f"/v1/arenas/{arena_id}/fork"
        return (await self.call(self.admin, "POST", target, {"idempotency_key": "fork"}))["id"]

    async def check_fork_conflicts(self, arena_id, fork_id):
        target = f"/v1/arenas/{arena_id}/fork"
        status, body = await self.request(self.admin, "POST", target, {"idempotency_key": "fork"})
        self.assertEqual(status, 409, body)
        self.assertIn(f"created arena_id={fork_id}", body["error"]["message"])

    async def delete_and_restore(self, arena_id):
        """Returns the arena's new id."""
        previous_ids = set(await self.list_arena_ids())
        await self.check_command("backup", self.backup_directory)
        await self.call(self.admin, "DELETE", f"/v1/arenas/{arena_id}")
        await self.check_command("restore", self.backup_directory, "--arena", arena_id)
        (restored_id,) = set(await self.list_arena_ids()) - previous_ids
        return restored_id


class RepeatedForkTest(ForkKeyTest):
    async def test_fork_is_found_without_simulators(self):
        (arena_id,) = await self.create_arenas(1)
        await self.pause_arena(arena_id)
        fork_id = await self.fork_arena(arena_id)
        self.cluster.kill_nodes(self.cluster.simulators)

        async def has_unverified_tick():
            arena = await self.call(self.admin, "GET", f"/v1/arenas/{arena_id}")
            return arena["tick"] > arena["verified_tick"]

        await wait_until(has_unverified_tick)
        self.assertEqual(await self.fork_arena(arena_id), fork_id)


class ChangedArenaIdTest(ForkKeyTest):
    async def test_creation_is_found_after_a_restore_changed_its_id(self):
        await self.create_arenas(1)
        body = {"name": "a", "scene": {}, "idempotency_key": "first"}
        arena_id = (await self.call(self.admin, "POST", "/v1/arenas", body))["id"]
        for _ in range(2):
            arena_id = await self.delete_and_restore(arena_id)
            arena = await self.call(self.admin, "POST", "/v1/arenas", body)
            self.assertEqual(arena["id"], arena_id)

    async def test_equal_sources_without_a_key_have_separate_forks(self):
        arena_id, other_id = await self.create_arenas(2)
        self.assertNotEqual(await self.fork_arena(arena_id), await self.fork_arena(other_id))

    async def test_reused_experiment_id_and_tick_do_not_return_the_earlier_forks(self):
        async def fork_new_history(source_id, name, tick, expected_status):
            arena = f"/v1/arenas/{source_id}"

            async def has_verified_tick():
                await self.pause_arena(source_id)
                return (await self.call(self.admin, "GET", arena))["verified_tick"] >= tick

            await wait_until(has_verified_tick)
            await self.call(self.admin, "POST", f"{arena}/experiments", {"name": name})
            body = {"idempotency_key": "fork", "tick": tick}
            targets = f"{arena}/fork", f"{arena}/experiments/1/fork"
            responses = [await self.request(self.admin, "POST", target, body) for target in targets]
            self.assertEqual({status for status, _ in responses}, {expected_status})
            return {fork.get("id") for _, fork in responses}

        (arena_id,) = await self.create_arenas(1)
        await self.check_command("backup", self.backup_directory)
        tick = (await self.call(self.admin, "GET", f"/v1/arenas/{arena_id}"))["tick"] + 1
        fork_ids = await fork_new_history(arena_id, "old lesson", tick, 201)
        await self.call(self.admin, "DELETE", f"/v1/arenas/{arena_id}?delete_experiments=true")
        await self.check_command("restore", self.backup_directory, "--arena", arena_id)
        (copy_id,) = set(await self.list_arena_ids()) - fork_ids
        await fork_new_history(copy_id, "new lesson", tick, 409)


class ChangedForkSourceTest(ForkKeyTest):
    async def test_fork_is_not_repeated_after_a_restore_changed_the_id_of_its_source(self):
        (arena_id,) = await self.create_arenas(1)
        fork_id = await self.fork_arena(arena_id)
        for _ in range(2):
            arena_id = await self.delete_and_restore(arena_id)
            await self.check_fork_conflicts(arena_id, fork_id)
        self.assertEqual(set(await self.list_arena_ids()), {arena_id, fork_id})


class RestoredCopiesTest(ForkKeyTest):
    async def test_two_copies_of_an_arena_have_separate_forks(self):
        arena_id, other_id = await self.create_arenas(2)
        copy_id = await self.delete_and_restore(arena_id)
        fork_id = await self.fork_arena(copy_id)
        await self.check_command("backup", self.backup_directory)
        await self.replace_cluster()
        await self.check_command("restore", self.backup_directory)
        await self.check_command("restore", self.backup_directory, "--arena", arena_id)
        (second_copy_id,) = set(await self.list_arena_ids()) - {copy_id, other_id, fork_id}
        self.assertEqual(await self.fork_arena(copy_id), fork_id)
        for source_id in other_id, second_copy_id:
            self.assertNotEqual(await self.fork_arena(source_id), fork_id)

    async def test_copy_beside_its_original_does_not_return_the_fork_of_the_original(self):
        (arena_id,) = await self.create_arenas(1)
        fork_id = await self.fork_arena(arena_id)
        await self.delete_and_restore(arena_id)
        await self.call(self.admin, "DELETE", f"/v1/arenas/{fork_id}")
        copy_directory = f"{self.backup_directory}-copy"
        await self.check_command("backup", copy_directory)
        await self.replace_cluster()
        await self.check_command("restore", self.backup_directory)
        await self.check_command("restore", copy_directory, "--merge")
        (copy_id,) = set(await self.list_arena_ids()) - {arena_id, fork_id}
        self.assertEqual(await self.fork_arena(arena_id), fork_id)
        await self.check_fork_conflicts(copy_id, fork_id)
        await self.call(self.admin, "DELETE", f"/v1/arenas/{fork_id}")
        copy_fork_id = await self.fork_arena(copy_id)
        self.assertNotIn(await self.fork_arena(arena_id), (fork_id, copy_fork_id))
        await self.call(self.admin, "DELETE", f"/v1/arenas/{arena_id}")
        self.assertEqual(await self.fork_arena(copy_id), copy_fork_id)
