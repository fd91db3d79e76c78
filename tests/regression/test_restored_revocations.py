"""No restored arena is open to a token that the backup revokes."""

import json
import shutil
import time

from backup_fixture import BackupClusterTest


class RestoredRevocationTest(BackupClusterTest):
    def extract_backup(self, revocations):
        directory = self.extract_first_release("release")
        (directory / "revocations.json").write_text(json.dumps({"revocations": revocations}))
        return directory

    async def test_revocation_beyond_the_gateways_clock_keeps_its_time(self):
        issued_at = int(time.time()) + 55
        token = self.cluster.sign_token(role="teacher", sub="mallory", arena=10001, iat=issued_at)
        expected = [{"subject": "mallory", "revoked_at": issued_at + 3600}]
        summary = await self.check_command("restore", self.extract_backup(expected))
        self.assertEqual(summary["arena_count"], 4)
        self.assertEqual(await self.get_error(token, "POST", "/v1/join"), "token_revoked")
        listing = await self.call(self.admin, "GET", "/v1/revocations")
        self.assertEqual(listing["revocations"], expected)

    async def test_other_requests_store_no_time_beyond_the_clock(self):
        body = {"subject": "mallory", "revoked_at": int(time.time() * 1000)}
        stored = await self.call(self.admin, "POST", "/v1/revocations", body)
        self.assertLessEqual(stored["revoked_at"], time.time())
        error = await self.get_error(self.admin, "POST", "/v1/revocations?is_restored=true", body)
        self.assertEqual(error, "invalid_argument")

    async def test_revocation_of_the_restores_own_token_restores_no_arena(self):
        revocation = {"subject": "checker", "revoked_at": int(time.time()) + 3600}
        failure = await self.get_failure("restore", self.extract_backup([revocation]))
        self.assertRegex(failure, "revokes this command's token.* clock")
        self.admin = self.cluster.sign_token(role="admin", sub="other")
        self.assertEqual(await self.list_arena_ids(), [])

    async def test_restore_with_the_token_key_outlasts_a_revocation_of_admin(self):
        revocation = {"subject": "admin", "revoked_at": int(time.time()) + 3600}
        config_file = self.cluster.get_configuration_path(self.cluster.gateways[0])
        arguments = "restore", self.extract_backup([revocation]), "--config", config_file
        exit_code, summary = await self.cluster.run_command(*arguments)
        self.assertEqual((exit_code, summary.get("arena_count")), (0, 4), summary)
        token = self.cluster.sign_token(role="admin", sub="admin", iat=int(time.time()))
        self.assertEqual(await self.get_error(token, "GET", "/v1/arenas"), "token_revoked")

    async def test_no_arena_is_restored_without_readable_revocations(self):
        await self.create_arenas(1)
        await self.call(self.admin, "POST", "/v1/revocations", {"subject": "mallory"})
        await self.check_command("backup", self.backup_directory)
        await self.replace_cluster()
        directories = self.backup_directory, self.extract_first_release("release")
        (self.backup_directory / "manifest.json").write_text("{")
        for directory in directories:
            (directory / "revocations.json").write_text("{")
            failure = await self.get_failure("restore", directory)
            self.assertEqual(await self.list_arena_ids(), [])
            self.assertIn("revocations.json", failure)

        # The documented remedy.
        await self.check_command("revoke", "mallory")
        new_directory = self.cluster.directory / "new"
        await self.check_command("backup", new_directory)
        for directory in directories:
            shutil.copy(new_directory / "revocations.json", directory)
            await self.cluster.run_admin_command("restore", directory, "--merge")
        self.assertEqual(len(await self.list_arena_ids()), 5)
