"""A backup's revocations end no link to an arena from another source."""

import re

from backup_fixture import BackupClusterTest


class SecondMergeTest(BackupClusterTest):
    async def test_earlier_merge_does_not_permit_a_revocation_of_local_links(self):
        admin = self.cluster.sign_token(role="admin", sub="admin")
        link = await self.create_link(admin, await self.create_arena(self.admin), "student")
        local_directory = self.cluster.directory / "local"
        earlier_directory = self.cluster.directory / "earlier"
        await self.check_command("backup", local_directory)
        await self.replace_cluster()
        first_id, second_id = await self.create_arenas(2)
        await self.check_command("backup", earlier_directory)
        await self.call(self.admin, "POST", "/v1/revocations", {"subject": "admin"})
        await self.check_command("backup", self.backup_directory)
        await self.replace_cluster()
        await self.check_command("restore", local_directory)
        await self.check_command("restore", earlier_directory, "--arena", first_id)

        failure = await self.get_failure("restore", self.backup_directory, "--arena", second_id)
        self.assertIn("subject=admin", failure)
        await self.join(link)

        # The copy of the backup's own arena is no reason to refuse.
        (local_id,) = set(await self.list_arena_ids()) - {first_id}
        await self.call(self.admin, "DELETE", f"/v1/arenas/{local_id}")
        await self.check_command("restore", self.backup_directory, "--arena", second_id)


class OlderAccountTokenTest(BackupClusterTest):
    async def test_merge_keeps_the_link_of_an_arena_that_is_newer_than_the_revocation(self):
        await self.create_arenas(1)
        await self.check_command("revoke", "ada")
        await self.check_command("backup", self.backup_directory)
        await self.replace_cluster()
        owner = self.cluster.sign_token(role="teacher", sub="ada")
        link = await self.create_link(owner, await self.create_arena(owner), "student")
        failure = await self.get_failure("restore", self.backup_directory, "--merge")
        self.assertIn("subject=ada", failure)
        await self.join(link)


class GuestLinkMergeTest(BackupClusterTest):
    async def test_merge_keeps_links_of_any_creator_until_the_operator_accepts(self):
        (merged_id,) = await self.create_arenas(1)
        for subject in "bob", "operator":
            await self.check_command("revoke", subject)
        await self.check_command("backup", self.backup_directory)
        await self.replace_cluster()
        (arena_id,) = await self.create_arenas(1)
        guest = self.cluster.sign_token(role="teacher", sub="bob", arena=arena_id)
        operator = self.cluster.sign_token(role="admin", sub="operator")
        links = [
            await self.create_link(creator, f"/v1/arenas/{arena_id}", "student")
            for creator in (guest, operator)
        ]
        for options in ["--merge"], ["--arena", merged_id]:
            failure = await self.get_failure("restore", self.backup_directory, *options)
            self.assertCountEqual(await self.list_arena_ids(), [arena_id])
            for link in links:
                await self.join(link)

        revocations = re.findall(r"subject=(\w+) revoked_at=(\d+)", failure)
        self.assertEqual([subject for subject, _ in revocations], ["bob", "operator"])
        for subject, revoked_at in revocations:
            body = {"subject": subject, "revoked_at": int(revoked_at)}
            await self.call(self.admin, "POST", "/v1/revocations?is_restored=true", body)
        await self.check_command("restore", self.backup_directory, "--merge")
        self.assertCountEqual(await self.list_arena_ids(), [arena_id, merged_id])
        error = await self.get_error(operator, "GET", f"/v1/arenas/{merged_id}")
        self.assertEqual(error, "token_revoked")


class CopyFromOlderBackupTest(BackupClusterTest):
    async def test_copy_from_an_entry_of_another_name_is_not_foreign(self):
        await self.create_arena(await self.create_account("ada"))
        await self.check_command("backup", self.backup_directory)
        await self.replace_cluster()
        await self.check_command("restore", self.backup_directory)
        await self.check_command("revoke", "ada")
        expected = await self.call(self.admin, "GET", "/v1/revocations")
        await self.check_command("backup", self.cluster.directory / "newer")
        await self.replace_cluster()
        await self.check_command("restore", self.backup_directory)
        await self.check_command("restore", self.cluster.directory / "newer", "--merge")
        self.assertEqual(await self.call(self.admin, "GET", "/v1/revocations"), expected)


class OwnBackupTest(BackupClusterTest):
    async def test_merge_after_a_rollback_repeats_a_revocation_for_all_arenas(self):
        owner = await self.create_account("ada")
        await self.create_arena(owner)
        deleted_arena = await self.create_arena(owner)
        await self.copy_disks()
        await self.call(owner, "DELETE", deleted_arena)
        await self.check_command("revoke", "ada")
        await self.check_command("backup", self.backup_directory)
        expected = await self.call(self.admin, "GET", "/v1/revocations")
        await self.roll_back_disks()
        await self.check_command("restore", self.backup_directory, "--merge")
        self.assertEqual(await self.call(self.admin, "GET", "/v1/revocations"), expected)
