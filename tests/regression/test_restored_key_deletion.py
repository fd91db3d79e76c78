"""A backup has the times at which token keys were deleted."""

import asyncio
import base64
import json
import secrets
import signal
import time
import unittest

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

    async def restore_and_delete_key(self, token):
        await self.delete_old_key(token)
        await self.check_command("restore", self.backup_directory)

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
        await self.restore_and_delete_key(old_token)
        self.join_error = await self.get_error(link["token"], "POST", "/v1/join")
        self.assertIn(self.join_error, (None, "unauthenticated"))

    def test_link_that_the_first_deletion_ended_stays_refused(self):
        self.assertEqual(self.join_error, "unauthenticated")


class KeyDeletionAfterRestoreTest(RepeatedKeyDeletionTest):
    """Every node has the deleted key during the restore, which must not count as an undo."""

    async def restore_and_delete_key(self, token):
        await self.check_command("restore", self.backup_directory)
        await self.delete_old_key(token)

        async def has_both_deletions():
            revocations = await self.call(self.admin, "GET", "/v1/revocations")
            return str(revocations).count("token-key-") >= 2

        await wait_until(has_both_deletions)
        # Waits until every gateway has that map.
        await self.call(self.admin, "POST", "/v1/revocations", {"subject": "other"})


class PlannedRotationTest(KeyReloadTest):
    """The backup has a deletion of a key in use, which is deleted after a guest's expiry."""

    async def restore_deletion(self, body):
        await self.call(self.admin, "POST", "/v1/revocations?is_restored=true", body)

    async def asyncSetUp(self):
        await super().asyncSetUp()
        (arena_id,) = await self.create_arenas(1)
        old_key, unix_s = secrets.token_hex(32).encode(), int(time.time())
        claims = {"aud": CLUSTER_ID, "role": "teacher", "sub": "eve", "arena": arena_id}
        guest = sign_token(old_key, **claims, iat=unix_s - 7200, exp=unix_s + 600)
        await self.reload_keys(self.cluster.token_key + b"\n" + old_key, guest, None)
        link = await self.create_link(guest, f"/v1/arenas/{arena_id}", "student")
        payload = json.loads(base64.urlsafe_b64decode(link["token"].split(".")[1] + "=="))
        older_payload = payload | {"creator_used_at": unix_s - 7200}
        # The guest's token has expired by the planned deletion.
        tokens = [
            sign_token(self.cluster.token_key, **link_claims | {"creator_exp": unix_s})
            for link_claims in (payload, older_payload)
        ]
        deleted_at = unix_s - 3600
        subject = f"token-key-{payload['creator_key']:016x}-{deleted_at}"
        body = {"subject": subject, "revoked_at": deleted_at}
        await self.restore_deletion(body)
        # Waits for the commit of every node's report of old_key.
        await self.call(self.admin, "POST", "/v1/revocations", {"subject": "other"})
        await self.reload_keys(self.cluster.token_key, guest, "unauthenticated")

        async def has_both_deletions():
            text = str(await self.call(self.admin, "GET", "/v1/revocations"))
            return text.count("token-key") - text.count("-reinstated") == 2

        await wait_until(has_both_deletions)
        # Waits until every gateway has that map.
        await self.call(self.admin, "POST", "/v1/revocations", {"subject": "other"})
        self.newer_link_error, self.older_link_error = [
            await self.get_error(token, "POST", "/v1/join") for token in tokens
        ]

    def test_link_from_after_the_restored_deletion_stays_valid(self):
        self.assertIsNone(self.newer_link_error)

    @unittest.expectedFailure
    def test_link_from_before_a_deletion_whose_undo_was_lost_stays_valid(self):
        self.assertIsNone(self.older_link_error)


class RepeatedUndoTest(PlannedRotationTest):
    """The operator records the lost undo again, as docs/backup.md describes."""

    async def restore_deletion(self, body):
        await super().restore_deletion(body)
        await super().restore_deletion(body | {"subject": f"{body['subject']}-reinstated"})

    def test_link_from_before_a_deletion_whose_undo_was_lost_stays_valid(self):
        self.assertIsNone(self.older_link_error)
