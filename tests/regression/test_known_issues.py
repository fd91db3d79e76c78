"""Open bugs. Each scenario runs in asyncSetUp(), where an exception is not an expected failure."""

import asyncio
import unittest

import jwt
from access_fixture import AccessTest
from client import messages
from client.view import read_header
from client.wire import Reader
from fixture import TIMEOUT_S, receive_error


async def receive_message(socket, *message_types):
    """Skips messages of other types."""
    async with asyncio.timeout(TIMEOUT_S):
        while (message := await socket.recv())[0] not in message_types:
            pass
    return message


async def receive_frame_header(socket):
    reader = Reader((await receive_message(socket, messages.FRAME))[1:])
    reader.read_svarint()
    return read_header(reader)


async def receive_frame_tick(socket):
    return (await receive_frame_header(socket)).tick


class IsolatedGatewayMapTest(AccessTest):
    async def asyncSetUp(self):
        await super().asyncSetUp()
        token = self.cluster.sign_token(role="admin", sub="eve")
        await self.wait_for_redundancy()
        self.assertEqual((await self.send_to_gateway(1, token, "GET", "/v1/cluster"))[0], 200)
        self.cluster.partition_nodes(self.cluster.gateways[1:])
        await self.call(self.admin, "POST", "/v1/revocations", {"subject": "eve"})
        self.assertEqual(await self.get_error(token, "GET", "/v1/cluster"), "token_revoked")
        self.status, _ = await self.send_to_gateway(1, token, "GET", "/v1/cluster")

    @unittest.expectedFailure
    def test_revoked_admin_gets_no_cluster_map(self):
        self.assertNotEqual(self.status, 200)


class IsolatedRouterViewTest(AccessTest):
    async def asyncSetUp(self):
        await super().asyncSetUp()
        link = await self.create_link(self.admin, await self.create_arena(self.admin), "student")
        identity = await self.call(link["token"], "POST", "/v1/join")
        view = await self.open_view(identity["token"])
        await receive_frame_tick(view)
        self.cluster.partition_nodes(self.cluster.routers[:1])
        await self.call(self.admin, "POST", "/v1/revocations", {"subject": identity["subject"]})
        error = await self.get_error(identity["token"], "POST", "/v1/join")
        self.assertEqual(error, "token_revoked")
        try:
            self.view_error = await asyncio.wait_for(receive_error(view), 3)
        except TimeoutError:
            self.view_error = None

    @unittest.expectedFailure
    def test_view_of_revoked_student_is_closed(self):
        self.assertIn(self.view_error, ("token_revoked", "unavailable"))


class LinkWithoutCreatorTest(AccessTest):
    async def join_after_revocation(self, creator_subject, link):
        """Returns the error of a join with `link` in the format before 0.3.0, or None."""
        claims = jwt.decode(link["token"], options={"verify_signature": False})
        del claims["delegators"]
        token = jwt.encode(claims, self.cluster.token_key, "HS256")
        await self.call(token, "POST", "/v1/join")
        await self.call(self.admin, "POST", "/v1/revocations", {"subject": creator_subject})
        self.assertEqual(await self.get_error(link["token"], "POST", "/v1/join"), "token_revoked")
        error = await self.get_error(token, "POST", "/v1/join")
        self.assertIn(error, (None, "token_revoked"))
        return error

    async def asyncSetUp(self):
        await super().asyncSetUp()
        owner = await self.create_account("ada")
        arena = await self.create_arena(owner)
        teacher_link = await self.create_link(owner, arena, "teacher")
        guest = await self.call(teacher_link["token"], "POST", "/v1/join")
        link = await self.create_link(guest["token"], arena, "student")
        self.guest_error = await self.join_after_revocation(guest["subject"], link)

        subject = f"admin-{guest['arena_id']}"
        admin = self.cluster.sign_token(role="admin", sub=subject)
        body = {"role": "student", "arena_id": guest["arena_id"]}
        link = await self.call(admin, "POST", "/v1/tokens", body)
        self.token_endpoint_error = await self.join_after_revocation(subject, link)

    @unittest.expectedFailure
    def test_link_of_revoked_guest_teacher_is_refused(self):
        self.assertEqual(self.guest_error, "token_revoked")

    @unittest.expectedFailure
    def test_token_endpoint_link_of_revoked_admin_is_refused(self):
        self.assertEqual(self.token_endpoint_error, "token_revoked")
