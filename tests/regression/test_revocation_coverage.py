"""What a revocation covers, and that no fault takes it back."""

import asyncio
import time

from access_fixture import AccessTest
from fixture import wait_until


class CoverageTest(AccessTest):
    async def revoke_subject(self, subject):
        await self.call(self.admin, "POST", "/v1/revocations", {"subject": subject})

    async def test_revoked_guest_teacher_loses_all_descendant_links(self):
        owner = await self.create_account("ada")
        arena = await self.create_arena(owner)
        shared_link = await self.create_link(owner, arena, "teacher")
        guest = await self.call(shared_link["token"], "POST", "/v1/join")
        child = await self.create_link(guest["token"], arena, "teacher")
        grandchild = await self.create_link(await self.join(child), arena, "student")
        student = await self.join(grandchild)
        sibling = await self.create_link(await self.join(shared_link), arena, "student")

        await self.revoke_subject(guest["subject"])
        for token in child["token"], grandchild["token"], student:
            self.assertEqual(await self.get_error(token, "POST", "/v1/join"), "token_revoked")
        await self.join(shared_link)
        await self.join(sibling)

    async def test_revoked_admin_loses_the_links_from_the_token_endpoint(self):
        admin = self.cluster.sign_token(role="admin", sub="eve")
        arena_id = int((await self.create_arena(self.admin)).split("/")[-1])
        body = {"role": "teacher", "arena_id": arena_id}
        link = await self.call(admin, "POST", "/v1/tokens", body)
        identity = await self.join(link)
        await self.revoke_subject("eve")
        for token in link["token"], identity:
            self.assertEqual(await self.get_error(token, "POST", "/v1/join"), "token_revoked")

    async def test_longest_chain_of_guest_teachers_has_usable_tokens(self):
        token = await self.create_account('"' * 128)
        arena = await self.create_arena(token)
        for _ in range(49):
            token = await self.join(await self.create_link(token, arena, "teacher"), name='"' * 128)
        self.assertIsNone((await self.open_session(token))[1])
        error = await self.get_error(token, "POST", f"{arena}/links", {"role": "student"})
        self.assertEqual(error, "limit_exceeded")

    async def test_revoked_link_covers_the_descendants_of_an_expired_link(self):
        arena = await self.create_arena(self.admin)
        root = await self.create_link(self.admin, arena, "teacher")
        child = await self.create_link(root["token"], arena, "teacher", ttl_s=8)
        grandchild = await self.create_link(child["token"], arena, "student")
        await asyncio.sleep(child["expires_at"] + 1.1 - time.time())
        await self.create_link(self.admin, arena, "spectator")
        await self.join(grandchild)

        await self.call(self.admin, "DELETE", f"{arena}/links/{root['id']}")
        error = await self.get_error(grandchild["token"], "POST", "/v1/join")
        self.assertEqual(error, "token_revoked")

    async def test_token_that_is_signed_right_after_a_revocation_is_valid(self):
        for _ in range(4):
            await self.revoke_subject("bob")
            arguments = "token", "--role", "teacher", "--subject", "bob"
            token = (await self.run_configured_command(*arguments))["token"]
            await self.call(token, "GET", "/v1/arenas")


class DeposedControllerTest(AccessTest):
    async def test_deposed_leader_does_not_take_a_revocation_back(self):
        token = self.cluster.sign_token(role="admin", sub="eve")
        await self.wait_for_redundancy()
        leader_id = (await self.list_leader_ids())[0]
        await self.depose_leader(leader_id)
        await asyncio.sleep(3)
        await self.call(self.admin, "POST", "/v1/revocations", {"subject": "eve"})

        self.resume_alone(leader_id)
        for _ in range(150):
            self.assertEqual(await self.get_error(token, "GET", "/v1/cluster"), "token_revoked")
            await asyncio.sleep(0.02)


class EmptyControllerTest(AccessTest):
    async def test_running_gateways_return_revocations_to_a_controller_that_lost_them(self):
        token = await self.create_account("eve")
        revocation = await self.call(self.admin, "POST", "/v1/revocations", {"subject": "eve"})
        await self.replace_sequencers()
        self.cluster.kill_nodes(self.cluster.gateways[:1])
        self.cluster.start_nodes(self.cluster.gateways)
        await self.wait_for_cluster()

        async def is_stored():
            listed = await self.call(self.admin, "GET", "/v1/revocations")
            return listed["revocations"] == [revocation]

        await wait_until(is_stored)
        self.assertEqual(await self.get_error(token, "GET", "/v1/arenas"), "token_revoked")
