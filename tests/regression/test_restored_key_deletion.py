"""A backup has the disabled and deleted keys, and a restore never guesses about them."""

import asyncio
import time

import jwt
from backup_fixture import BackupClusterTest
from client.http_api import sign_token
from harness.cluster import CLUSTER_ID
from key_fixture import KeyClusterTest


class KeyBackupTest(BackupClusterTest, KeyClusterTest):
    async def create_guest_link(self, guest_lifetime_s=86400):
        """A guest teacher whose token has `old_key` creates `link`, which has the first key."""
        (arena_id,) = await self.create_arenas(1)
        self.old_key = await self.add_token_key()
        self.guest_expiry = int(time.time()) + guest_lifetime_s
        claims = {"aud": CLUSTER_ID, "role": "teacher", "sub": "eve", "arena": arena_id}
        self.old_token = sign_token(self.old_key, **claims)
        guest = sign_token(self.old_key, **claims, exp=self.guest_expiry)
        self.link = (await self.create_link(guest, f"/v1/arenas/{arena_id}", "student"))["token"]

    async def back_up_and_replace_cluster(self):
        await self.check_command("backup", self.backup_directory)
        await self.replace_cluster()

    async def wait_for_guest_expiry(self):
        await asyncio.sleep(self.guest_expiry + 1 - time.time())

    async def expect_join_error(self, expected_error):
        for token in self.old_token, self.link:
            self.assertEqual(await self.get_error(token, "POST", "/v1/join"), expected_error)

    async def expect_refused_restore(self, action):
        message = await self.get_failure("restore", self.backup_directory)
        fingerprint = await self.get_fingerprint(self.old_key)
        self.assertIn(f"tickarena key {action} {fingerprint}", message)
        self.assertEqual(await self.list_arena_ids(), [])


class RestoredKeyDeletionTest(KeyBackupTest):
    async def test_deleted_key_and_its_guests_links_stay_refused_for_good(self):
        await self.create_guest_link()
        await self.change_key("delete", self.old_key)
        await self.reload_key_file("token.key", self.cluster.token_key)
        await self.back_up_and_replace_cluster()
        await self.check_command("restore", self.backup_directory)
        await self.reload_key_file("token.key", self.cluster.token_key, self.old_key)
        _, output = await self.run_key_command("enable", self.old_key)
        self.assertIn("cannot be undone", output["error"]["message"])
        await self.expect_join_error("unauthenticated")


class RepeatedKeyDeletionTest(KeyBackupTest):
    """A replacement cluster has the key, and refuses it only after the guest's token expired."""

    ACTION = "delete"

    async def test_link_that_the_first_refusal_ended_stays_refused(self):
        await self.create_guest_link(guest_lifetime_s=15)
        await self.change_key(self.ACTION, self.old_key)
        await self.back_up_and_replace_cluster()
        await self.expect_refused_restore(self.ACTION)
        await self.wait_for_guest_expiry()
        await self.change_key("delete", self.old_key)
        await self.check_command("restore", self.backup_directory)
        await self.expect_join_error("unauthenticated")


class DeletionAfterDisablingTest(RepeatedKeyDeletionTest):
    ACTION = "disable"


class LostUndoTest(KeyBackupTest):
    async def test_link_from_before_a_disabling_whose_undo_was_lost_stays_valid(self):
        await self.create_guest_link(guest_lifetime_s=15)
        await self.change_key("disable", self.old_key)
        await self.expect_join_error("unauthenticated")
        await self.back_up_and_replace_cluster()
        await self.expect_refused_restore("enable")
        await self.change_key("enable", self.old_key)
        await self.check_command("restore", self.backup_directory)
        await self.expect_join_error(None)

        await self.wait_for_guest_expiry()
        await self.change_key("delete", self.old_key)
        await self.check_command("restore", self.backup_directory)
        await self.call(self.link, "POST", "/v1/join")


class AdminTokenTest(BackupClusterTest):
    async def test_restored_record_changes_no_registered_key(self):
        """On release 0.3.0, such a record ended links at the key's later, planned deletion."""
        (arena_id,) = await self.create_arenas(1)
        guest = self.cluster.sign_token(role="teacher", sub="eve", arena=arena_id)
        link = await self.create_link(guest, f"/v1/arenas/{arena_id}", "student", ttl_s=600)
        fingerprint = jwt.decode(link["token"], options={"verify_signature": False})["creator_key"]
        unix_s = int(time.time())
        for suffix in "", "-deleted", "-reinstated":
            subject = f"token-key-{fingerprint:016x}-{unix_s}{suffix}"
            for target in "/v1/revocations", "/v1/revocations?is_restored=true":
                body = {"subject": subject, "revoked_at": unix_s}
                self.assertEqual(await self.get_error(self.admin, "POST", target, body), "conflict")
        await self.join(link)


class EmptyControllerTest(KeyBackupTest):
    async def test_running_nodes_return_key_states_to_a_controller_that_lost_them(self):
        await self.create_guest_link()
        await self.change_key("disable", self.old_key)
        self.erase_sequencers(self.cluster.sequencers)
        await self.start_cluster()
        self.cluster.kill_nodes(self.cluster.gateways + self.cluster.routers)
        await self.start_cluster()
        await self.expect_join_error("unauthenticated")

        await self.change_key("enable", self.old_key)
        token = sign_token(self.old_key, aud=CLUSTER_ID, role="admin", sub="ada")
        await self.call(token, "GET", "/v1/cluster")


class ForcedControllerTest(KeyBackupTest):
    async def test_deletion_that_the_survivor_missed_stays_in_force(self):
        await self.create_guest_link()
        await self.start_cluster()
        survivor_id = self.cluster.sequencers[-1]
        self.cluster.kill_nodes([survivor_id])
        await self.change_key("delete", self.old_key)
        # Only the simulators then have the deletion.
        self.cluster.kill_nodes(self.cluster.gateways + self.cluster.routers)
        await self.force_recovery(survivor_id)
        await self.expect_join_error("unauthenticated")
