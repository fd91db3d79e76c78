"""What a revocation covers, and that no fault takes it back."""

import asyncio
import shutil
import re
import time

from access_fixture import AccessTest
from fixture import CONNECTION_ERROR, wait_until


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

    async def test_only_an_expired_or_revoked_token_needs_no_revocation(self):
        await self.revoke_subject("eve")
        for claims, needs_revocation in (
            ({"sub": "eve"}, False),
            ({"sub": "ada", "exp": 1}, False),
            ({"sub": "ada", "nbf": int(time.time()) + 3600}, True),
        ):
            body = {"token": self.cluster.sign_token(role="teacher", **claims)}
            status, response = await self.request(self.admin, "POST", "/v1/revocations", body)
            self.assertEqual(status, 400)
            expected = "revoke its subject" if needs_revocation else "needs no revocation"
            self.assertIn(expected, response["error"]["message"])

    async def test_advice_for_a_future_iat_revokes_the_token(self):
        issued_at = int(time.time()) + 3600
        body = {"token": self.cluster.sign_token(role="teacher", sub="ada", iat=issued_at)}
        _, response = await self.request(self.admin, "POST", "/v1/revocations", body)
        advice = re.search(r"revoked_at=IAT in POST (\S+),.* iat=(\d+)", str(response))
        self.assertIsNotNone(advice, response)
        body = {"subject": "ada", "revoked_at": int(advice[2])}
        stored = await self.call(self.admin, "POST", advice[1], body)
        self.assertEqual(stored["revoked_at"], issued_at)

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
            self.assertTrue((await self.call(self.admin, "GET", "/v1/revocations"))["revocations"])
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


class DeposedArenaLeaderTest(AccessTest):
    async def test_deposed_leader_does_not_revive_a_link_on_a_router(self):
        arena = await self.create_arena(self.admin)
        links = [await self.create_link(self.admin, arena, "student") for _ in range(3)]
        await self.call(self.admin, "DELETE", f"{arena}/links/{links[0]['id']}")
        token = await self.join(links[1])
        await self.connect_student(links[2])
        await self.wait_for_redundancy()
        leader_id = (await self.call(self.admin, "GET", arena))["leader_node_id"]
        await self.depose_leader(leader_id)
        await asyncio.sleep(3)
        await self.call(self.admin, "DELETE", f"{arena}/links/{links[1]['id']}")
        await self.expect_revoked(token)

        self.resume_alone(leader_id)
        for _ in range(60):
            view = await self.open_view(token)
            self.assertEqual((await view.recv())[0], CONNECTION_ERROR)
            await asyncio.sleep(0.05)


class LostLinkTest(AccessTest):
    async def test_link_that_the_backup_lacks_opens_nothing(self):
        arena = await self.create_arena(self.admin)
        kept_link = await self.create_link(self.admin, arena, "student")
        await self.run_configured_command("backup", self.cluster.directory / "backup")
        lost_link = await self.create_link(self.admin, arena, "teacher")
        token = await self.join(lost_link)
        await self.replace_sequencers()
        await self.run_configured_command("restore", self.cluster.directory / "backup")

        await self.connect_student(kept_link)
        self.assertEqual((await (await self.open_view(token)).recv())[0], CONNECTION_ERROR)
        new_link = await self.create_link(self.admin, arena, "student")
        self.assertEqual(new_link["id"], lost_link["id"])
        await self.connect_student(new_link)
        await self.expect_revoked(token)


class SlowGatewayTest(AccessTest):
    async def test_revocation_is_answered_once_every_live_gateway_has_it(self):
        await self.wait_for_redundancy()
        self.cluster.delay_links(self.cluster.sequencers, self.cluster.gateways[1:], 0.15)
        for index in range(6):
            token = self.cluster.sign_token(role="admin", sub=f"eve{index}")
            # An earlier second, whose end the answer does not wait for.
            body = {"subject": f"eve{index}", "revoked_at": int(time.time()) - 2}
            await self.call(self.admin, "POST", "/v1/revocations", body)
            self.assertEqual((await self.send_to_gateway(1, token, "GET", "/v1/cluster"))[0], 401)


class IsolatedGatewayTest(AccessTest):
    async def test_revoked_admin_gets_no_new_token_from_an_isolated_gateway(self):
        token = self.cluster.sign_token(role="admin", sub="eve")
        await self.wait_for_redundancy()
        self.cluster.partition_nodes(self.cluster.gateways[1:])
        await self.call(self.admin, "POST", "/v1/revocations", {"subject": "eve"})
        body = {"role": "admin", "subject": "mallory"}
        self.assertEqual((await self.send_to_gateway(1, token, "POST", "/v1/tokens", body))[0], 503)


class RolledBackControllerTest(AccessTest):
    async def test_running_gateway_follows_a_confirmed_leader_of_a_lower_term(self):
        cluster = self.cluster
        await self.wait_for_redundancy()
        directories = list(map(cluster.get_data_directory, cluster.sequencers))
        cluster.stop_nodes(cluster.sequencers)
        for directory in directories:
            shutil.copytree(directory, directory.with_suffix(".old"))
        for _ in range(4):
            cluster.heal_faults()
            await self.wait_for_redundancy()
            await self.depose_leader((await self.list_leader_ids())[0])
        token = await self.create_account("eve")
        await self.call(self.admin, "POST", "/v1/revocations", {"subject": "eve"})

        cluster.power_off_nodes(cluster.sequencers)
        for directory in directories:
            shutil.rmtree(directory)
            directory.with_suffix(".old").rename(directory)
        cluster.start_nodes(cluster.sequencers)

        async def has_current_map():
            target = f"/v1/nodes/{cluster.routers[0]}/drain"
            status, drain = await self.request(self.admin, "POST", target)
            return status == 200 and drain["state"] != "in_service"

        await wait_until(has_current_map)
        self.assertEqual(await self.get_error(token, "GET", "/v1/arenas"), "token_revoked")
