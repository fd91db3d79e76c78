"""Tokens from before 0.3.0 name neither their creators nor their sign-in key.

Release 0.2.0 issued the fixture's tokens, with its limit on `ttl_s` raised so that they last for
63 years. `admin_link` was signed again with an earlier `iat`.
"""

import json
import unittest

from fixture import receive_error
from key_fixture import KeyClusterTest
from release_fixture import ReleaseDataTest

FIXTURE = "0.2.0/tokens"


class OldTokenTest(ReleaseDataTest, KeyClusterTest):
    # Each test starts its own cluster on the fixture.
    setUpClass = unittest.TestCase.setUpClass

    async def asyncSetUp(self):
        cluster = self.cluster
        self.extract_archive(FIXTURE)
        self.install_data(FIXTURE)
        self.fixture = json.loads((cluster.directory / FIXTURE / "tokens.json").read_text())
        self.old_key = self.fixture["token_key"].encode()
        (cluster.directory / "token.key").write_bytes(self.old_key + b"\n" + cluster.token_key)
        (cluster.directory / "sign_in.pem").write_text(self.fixture["sign_in_key"])
        for node_id in cluster.gateways:
            with cluster.get_configuration_path(node_id).open("a") as file:
                file.write('token_public_key_file = "sign_in.pem"\n')
        await self.migrate_and_start()
        self.admin, self.url = cluster.api.admin_token, cluster.api.gateway_urls[0]
        self.arena = self.fixture["arena_path"]
        await super().asyncSetUp()

    async def revoke_subject(self, subject):
        await self.call(self.admin, "POST", "/v1/revocations", {"subject": subject})

    async def check_revocation(self, token_names, revoke, expected_error):
        """`revoke` must end the old tokens and all that came from them, but no other token."""
        tokens, sockets = [], []
        for name in token_names:
            identity = await self.join({"token": self.fixture[name]})
            link = await self.create_link(identity, self.arena, "student")
            student, *student_sockets = await self.connect_student(link)
            tokens += self.fixture[name], identity, link["token"], student
            sockets += student_sockets
        account = await self.create_account("ada")
        owner = await self.call(account, "POST", f"{self.arena}/join")
        other_tokens = [
            owner["token"],
            (await self.create_link(owner["token"], self.arena, "student"))["token"],
            self.cluster.sign_token(role="student", sub="bob", arena=owner["arena_id"]),
        ]

        await revoke()
        for token in tokens:
            status, response = await self.request(token, "POST", "/v1/join")
            self.assertEqual(status, 401)
            self.assertIn("ask for a new link", response["error"]["message"])
        for socket in sockets:
            self.assertEqual(await receive_error(socket), expected_error)
        for token in other_tokens:
            await self.join({"token": token})

    async def test_link_of_revoked_guest_teacher_is_refused(self):
        await self.check_revocation(
            ["guest_link", "guest_link_identity"],
            lambda: self.revoke_subject(self.fixture["guest_subject"]),
            "token_revoked",
        )

    async def test_token_endpoint_link_of_revoked_admin_is_refused(self):
        await self.check_revocation(
            ["admin_link"], lambda: self.revoke_subject("eve"), "token_revoked"
        )

    async def test_identity_and_link_end_with_their_sign_in_key(self):
        await self.check_revocation(
            ["sign_in_identity", "sign_in_link"],
            lambda: self.change_key("delete", self.fixture["sign_in_key"].encode()),
            "unauthenticated",
        )

    async def test_link_of_a_guest_teacher_ends_with_the_guests_own_link(self):
        parent_id = self.fixture["guest_link_parent_id"]
        await self.call(self.admin, "DELETE", f"{self.arena}/links/{parent_id}")
        await self.expect_revoked(self.fixture["guest_link_identity"])
