"""No restored arena is open to a token that the backup revokes."""

import asyncio
import json
import re
import shutil
import time
from urllib.parse import urlsplit

from backup_fixture import OWN_COMPLETE_BACKUP, BackupClusterTest


async def read_http_message(reader):
    head = await reader.readuntil(b"\r\n\r\n")
    length = re.search(rb"content-length: (\d+)", head.lower())
    return head, await reader.readexactly(int(length[1]) if length else 0)


class RestoredRevocationTest(BackupClusterTest):
    def extract_backup(self, revocations):
        """Returns the arguments of its restore."""
        directory = self.extract_first_release("release")
        (directory / "revocations.json").write_text(json.dumps({"revocations": revocations}))
        return directory, *OWN_COMPLETE_BACKUP

    async def start_proxy(self, bodies):
        """Omits `is_restored`, which earlier gateways ignore. Appends revocations to `bodies`."""
        gateway = urlsplit(self.cluster.api.gateway_urls[0])

        async def forward_requests(reader, writer):
            upstream_reader, upstream = await asyncio.open_connection(
                gateway.hostname, gateway.port
            )
            try:
                while True:
                    head, body = await read_http_message(reader)
                    if head.startswith(b"POST /v1/revocations"):
                        bodies.append(json.loads(body))
                    upstream.write(head.replace(b"?is_restored=true", b"") + body)
                    writer.writelines(await read_http_message(upstream_reader))
            except (asyncio.IncompleteReadError, ConnectionError):
                pass
            finally:
                upstream.close()
                writer.close()

        server = await asyncio.start_server(forward_requests, "127.0.0.1")
        self.addCleanup(server.close)
        return f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"

    async def test_lowered_revocation_time_restores_no_arena(self):
        revocation = {"subject": "mallory", "revoked_at": int(time.time()) + 3600}
        arguments = "restore", *self.extract_backup([revocation]), "--token", self.admin
        url = await self.start_proxy([])
        for _ in range(2):
            exit_code, output = await self.cluster.run_command(*arguments, "--url", url)
            self.assertEqual(exit_code, 1, output)
            self.assertRegex(output["error"]["message"], "did not store .* subject=mallory")
            self.assertEqual(await self.list_arena_ids(), [])

    async def test_key_deletion_that_was_undone_is_not_sent(self):
        records = [
            {"subject": f"token-key-00000000000000ab-{unix_s}{suffix}", "revoked_at": unix_s}
            for unix_s in range(1_700_000_003, 1_700_000_000, -1)
            for suffix in ("-reinstated", "")
        ][1:]
        expected = records[:1]
        arguments, bodies = ("restore", *self.extract_backup(records), "--token", self.admin), []
        url = await self.start_proxy(bodies)
        exit_code, output = await self.cluster.run_command(*arguments, "--url", url)
        self.assertEqual((exit_code, bodies), (0, expected), output)

    async def test_revocation_at_the_maximum_time_stays_restorable(self):
        arena_ids = await self.create_arenas(1)
        body = {"subject": "mallory", "revoked_at": 9_999_999_999}
        await self.call(self.admin, "POST", "/v1/revocations?is_restored=true", body)
        await self.check_command("revoke", "mallory")
        await self.check_command("backup", self.backup_directory)
        await self.replace_cluster()
        await self.check_command("restore", self.backup_directory)
        self.assertEqual(await self.list_arena_ids(), arena_ids)

    async def test_no_token_is_issued_that_a_future_revocation_refuses(self):
        for subject, offset_s in ("ada", 50), ("bob", 3600):
            body = {"subject": subject, "revoked_at": int(time.time()) + offset_s}
            await self.call(self.admin, "POST", "/v1/revocations?is_restored=true", body)
        await self.create_arena(await self.create_account("ada"))
        body = {"role": "teacher", "subject": "bob"}
        self.assertEqual(await self.get_error(self.admin, "POST", "/v1/tokens", body), "conflict")

    async def test_revocation_beyond_the_gateways_clock_keeps_its_time(self):
        issued_at = int(time.time()) + 55
        token = self.cluster.sign_token(role="teacher", sub="mallory", arena=10001, iat=issued_at)
        expected = [{"subject": "mallory", "revoked_at": issued_at + 3600}]
        arguments = self.extract_backup(expected)
        for _ in range(2):
            summary = await self.check_command("restore", *arguments)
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
        failure = await self.get_failure("restore", *self.extract_backup([revocation]))
        self.assertRegex(failure, "revokes this command's token.* clock")
        self.admin = self.cluster.sign_token(role="admin", sub="other")
        self.assertEqual(await self.list_arena_ids(), [])

    async def test_restore_with_the_token_key_outlasts_a_revocation_of_admin(self):
        revocation = {"subject": "admin", "revoked_at": int(time.time()) + 3600}
        config_file = self.cluster.get_configuration_path(self.cluster.gateways[0])
        arguments = "restore", *self.extract_backup([revocation]), "--config", config_file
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
            await self.cluster.run_admin_command(
                "restore", directory, "--merge", *OWN_COMPLETE_BACKUP
            )
        self.assertEqual(len(await self.list_arena_ids()), 5)
