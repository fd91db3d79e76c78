"""Deleting a sign-in service's key ends the access that came from its tokens."""

import asyncio
import signal
import time
import unittest

import jwt
from access_fixture import AccessTest
from client.http_api import send_request
from client.messages import ERROR_NAMES
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec
from fixture import CONNECTION_ERROR, TIMEOUT_S, receive_error, wait_until
from harness.cluster import CLUSTER_ID

# A new leader of the controller awaits the nodes' reports for this long.
REPORT_TIMEOUT_S = 1.5


def generate_service():
    """Returns the PEM public key of a new service, and its token for a teacher."""
    key = ec.generate_private_key(ec.SECP256R1())
    encoding = serialization.Encoding.PEM, serialization.PublicFormat.SubjectPublicKeyInfo
    claims = {"aud": CLUSTER_ID, "role": "teacher", "sub": "ada", "exp": int(time.time()) + 3600}
    return key.public_key().public_bytes(*encoding), jwt.encode(claims, key, "ES256")


class ServiceKeyTest(AccessTest):
    async def reload_keys(self, content, token, expected_error):
        (self.cluster.directory / "sign_in.pem").write_bytes(content)
        self.cluster.signal_nodes(self.cluster.gateways, signal.SIGHUP)

        async def is_reloaded():
            return await self.get_error(token, "GET", "/v1/arenas") == expected_error

        await wait_until(is_reloaded)


class SignInKeyTest(ServiceKeyTest):
    async def get_view_error(self, token):
        """Returns the error in a router's first message, or None. Retries after `unavailable`."""
        async with asyncio.timeout(TIMEOUT_S):
            while (message := await (await self.open_view(token)).recv())[0] == CONNECTION_ERROR:
                if (error := ERROR_NAMES[message[1]]) != "unavailable":
                    return error
                await asyncio.sleep(0.2)
        return None

    async def test_identities_and_links_last_as_long_as_the_key(self):
        (old_key, old_token), (new_key, new_token) = generate_service(), generate_service()
        await self.reload_keys(old_key, old_token, None)
        arena = await self.create_arena(old_token)
        teacher = (await self.call(old_token, "POST", f"{arena}/join"))["token"]
        link = await self.create_link(old_token, arena, "student")
        await self.reload_keys(old_key.replace(b"\n", b"\r\n") + b"\n" + new_key, new_token, None)
        self.assertIsNone(await self.get_view_error(teacher))
        student, session, view = await self.connect_student(link)

        await self.reload_keys(new_key, old_token, "unauthenticated")
        for token in teacher, link["token"], student:
            self.assertEqual(await self.get_error(token, "POST", "/v1/join"), "unauthenticated")
        for socket in session, view:
            self.assertEqual(await receive_error(socket), "unauthenticated")
        self.cluster.kill_nodes(self.cluster.routers)
        self.cluster.start_nodes(self.cluster.routers)
        await self.wait_for_cluster()
        self.assertEqual(await self.get_view_error(teacher), "unauthenticated")
        link = await self.create_link(new_token, arena, "student")
        self.assertIsNone(await self.get_view_error(await self.join(link)))
        await self.connect_student(link)

    async def test_gateway_that_missed_a_deletion_does_not_restore_the_key(self):
        (old_key, old_token), (new_key, _) = generate_service(), generate_service()
        await self.reload_keys(old_key + new_key, old_token, None)
        arena = await self.create_arena(old_token)
        teacher = (await self.call(old_token, "POST", f"{arena}/join"))["token"]
        self.assertIsNone(await self.get_view_error(teacher))

        async def wait_for_view_error(expected_error):
            async def has_error():
                return await self.get_view_error(teacher) == expected_error

            await wait_until(has_error)

        async def get_late_status():
            try:
                return (await self.send_to_gateway(-1, old_token, "GET", "/v1/arenas"))[0]
            except OSError:
                return None

        async def has_returned():
            return await get_late_status() in (200, 401)

        async def is_accepted():
            return await get_late_status() == 200

        late_ids = self.cluster.gateways[-1:]
        self.cluster.kill_nodes(late_ids)
        await self.reload_keys(new_key, old_token, "unauthenticated")
        await wait_for_view_error("unauthenticated")
        # A change that the controller commits after the deletion.
        await self.call(self.admin, "POST", "/v1/revocations", {"subject": "other"})
        (self.cluster.directory / "sign_in.pem").write_bytes(old_key + new_key)
        self.cluster.start_nodes(late_ids)
        await wait_until(has_returned)
        await self.wait_for_redundancy()
        self.assertEqual(await self.get_view_error(teacher), "unauthenticated")
        self.assertEqual(await get_late_status(), 401)

        await self.reload_keys(old_key + new_key, old_token, None)
        await wait_for_view_error(None)
        await wait_until(is_accepted)

    async def wait_for_reports(self):
        # The first waits for every node's report, and the others for the commit and map after it.
        for _ in range(3):
            await self.call(self.admin, "POST", "/v1/revocations", {"subject": "other"})

    async def reload_gateway(self, gateway_index, content, token, expected_status):
        (self.cluster.directory / "sign_in.pem").write_bytes(content)
        self.cluster.signal_nodes([self.cluster.gateways[gateway_index]], signal.SIGHUP)

        async def is_reloaded():
            status, _ = await self.send_to_gateway(gateway_index, token, "GET", "/v1/arenas")
            return status == expected_status

        await wait_until(is_reloaded)
        await self.wait_for_reports()

    async def test_wrong_file_on_one_of_two_gateways_does_not_end_sign_in(self):
        (key, token), (wrong_key, _) = generate_service(), generate_service()
        for gateway_index in 0, 1:
            await self.reload_gateway(gateway_index, key, token, 200)
        arena = await self.create_arena(token)
        teacher = (await self.call(token, "POST", f"{arena}/join"))["token"]
        await self.reload_gateway(1, wrong_key, token, 401)
        self.assertEqual((await self.send_to_gateway(0, token, "GET", "/v1/arenas"))[0], 200)
        self.assertIsNone(await self.get_view_error(teacher))

    async def test_corrected_file_is_accepted_while_a_gateway_is_down(self):
        (key, token), (wrong_key, _) = generate_service(), generate_service()
        for content, expected_status in (key, 200), (wrong_key, 401):
            for gateway_index in 0, 1:
                await self.reload_gateway(gateway_index, content, token, expected_status)
        self.cluster.kill_nodes(self.cluster.gateways[1:])
        await self.reload_gateway(0, key, token, 200)
        self.cluster.start_nodes(self.cluster.gateways[1:])
        await self.wait_for_redundancy()

    async def test_deletion_by_a_restart_of_all_nodes_is_stored(self):
        key, token = generate_service()
        for gateway_index in 0, 1:
            await self.reload_gateway(gateway_index, key, token, 200)
        late_id = self.cluster.gateways[1]
        self.cluster.kill_nodes(self.cluster.node_ids)
        (self.cluster.directory / "sign_in.pem").write_bytes(b"")
        self.cluster.start_nodes([id for id in self.cluster.node_ids if id != late_id])

        async def is_ready():
            return (await send_request(self.url, "GET", "/readyz", ""))[0] == 200

        await wait_until(is_ready)
        await self.wait_for_reports()
        await asyncio.sleep(REPORT_TIMEOUT_S)
        await self.wait_for_reports()
        (self.cluster.directory / "sign_in.pem").write_bytes(key)
        self.cluster.start_nodes([late_id])
        await self.wait_for_redundancy()
        await self.wait_for_reports()
        self.assertEqual((await self.send_to_gateway(1, token, "GET", "/v1/arenas"))[0], 401)


class IdentityWithoutIssuerKeyTest(ServiceKeyTest):
    """A known issue: tokens from before 0.3.0 have no claim `issuer_key`."""

    async def asyncSetUp(self):
        await super().asyncSetUp()
        key, token = generate_service()
        await self.reload_keys(key, token, None)
        arena = await self.create_arena(token)
        identity = (await self.call(token, "POST", f"{arena}/join"))["token"]
        claims = jwt.decode(identity, options={"verify_signature": False})
        del claims["issuer_key"]
        earlier_identity = jwt.encode(claims, self.cluster.token_key, "HS256")
        await self.reload_keys(b"", token, "unauthenticated")
        self.assertEqual(await self.get_error(identity, "POST", "/v1/join"), "unauthenticated")
        self.error = await self.get_error(earlier_identity, "POST", "/v1/join")
        await self.call(self.admin, "POST", "/v1/revocations", {"subject": claims["sub"]})
        self.assertIsNotNone(await self.get_error(earlier_identity, "POST", "/v1/join"))

    @unittest.expectedFailure
    def test_identity_ends_with_its_sign_in_key(self):
        self.assertEqual(self.error, "unauthenticated")
