"""A backup has the times at which token keys were deleted."""

import asyncio
import secrets
import signal
import time

from backup_fixture import BackupClusterTest
from client.http_api import sign_token
from fixture import wait_until
from harness.cluster import CLUSTER_ID


class KeyReloadTest(BackupClusterTest):
    async def reload_keys(self, content, token, expected_error):
        (self.cluster.directory / "token.key").write_bytes(content)
        self.cluster.signal_nodes(self.cluster.gateways + self.cluster.routers, signal.SIGHUP)

        async def is_reloaded():
            return await self.get_error(token, "POST", "/v1/join") == expected_error

        await wait_until(is_reloaded)


class RestoredKeyDeletionTest(KeyReloadTest):
    async def test_link_of_a_guest_whose_key_was_deleted_stays_refused(self):
        (arena_id,) = await self.create_arenas(1)
        old_key = secrets.token_hex(32).encode()
        guest = sign_token(old_key, aud=CLUSTER_ID, role="teacher", sub="eve", arena=arena_id)
        await self.reload_keys(self.cluster.token_key + b"\n" + old_key, guest, None)
        link = await self.create_link(guest, f"/v1/arenas/{arena_id}", "student")
        # The first waits for every node's report of the key, and the second for its commit.
        for _ in range(2):
            await self.call(self.admin, "POST", "/v1/revocations", {"subject": "other"})
        await self.reload_keys(self.cluster.token_key, link["token"], "unauthenticated")
        await self.check_command("backup", self.backup_directory)
        await self.replace_cluster()
        await self.check_command("restore", self.backup_directory)
        self.assertEqual(await self.get_error(link["token"], "POST", "/v1/join"), "unauthenticated")


class RepeatedKeyDeletionTest(KeyReloadTest):
    """A replacement cluster deletes the key again, after the guest's token has expired."""

    async def delete_old_key(self, token):
        # The first waits for every node's report of the key, and the second for its commit.
        for _ in range(2):
            await self.call(self.admin, "POST", "/v1/revocations", {"subject": "other"})
        await self.reload_keys(self.cluster.token_key, token, "unauthenticated")

        async def has_deletion_time():
            return "token-key-" in str(await self.call(self.admin, "GET", "/v1/revocations"))

        await wait_until(has_deletion_time)

    async def asyncSetUp(self):
        await super().asyncSetUp()
        (arena_id,) = await self.create_arenas(1)
        old_key = secrets.token_hex(32).encode()
        both_keys = self.cluster.token_key + b"\n" + old_key
        claims = {"aud": CLUSTER_ID, "role": "teacher", "sub": "eve", "arena": arena_id}
        old_token = sign_token(old_key, **claims)
        await self.reload_keys(both_keys, old_token, None)
        expiry = int(time.time()) + 15
        guest = sign_token(old_key, **claims, exp=expiry)
        link = await self.create_link(guest, f"/v1/arenas/{arena_id}", "student")
        await self.delete_old_key(link["token"])
        await self.check_command("backup", self.backup_directory)

        (self.cluster.directory / "token.key").write_bytes(both_keys)
        await self.replace_cluster()
        await asyncio.sleep(expiry + 1 - time.time())
        await self.delete_old_key(old_token)
        await self.check_command("restore", self.backup_directory)
        self.join_error = await self.get_error(link["token"], "POST", "/v1/join")
        self.assertIn(self.join_error, (None, "unauthenticated"))

    def test_link_that_the_first_deletion_ended_stays_refused(self):
        self.assertEqual(self.join_error, "unauthenticated")
