"""Tokens from before 0.3.0 name neither their creators nor their sign-in key."""

import jwt
from fixture import receive_error
from key_fixture import KeyClusterTest, generate_service

# What 0.1.0 and 0.2.0 signed, in their order.
OLD_CLAIMS = "arena", "aud", "exp", "grantor", "iat", "link", "name", "role", "sub"


class OldTokenTest(KeyClusterTest):
    def convert_token(self, token):
        claims = jwt.decode(token, options={"verify_signature": False})
        old_claims = {name: claims[name] for name in OLD_CLAIMS if name in claims}
        return jwt.encode(old_claims, self.cluster.token_key, "HS256")

    async def expect_request_for_new_link(self, *tokens):
        for token in tokens:
            status, response = await self.request(token, "POST", "/v1/join")
            self.assertEqual(status, 401, response)
            self.assertIn("ask for a new link", response["error"]["message"])


class IdentityWithoutIssuerKeyTest(OldTokenTest):
    async def test_identity_and_its_links_end_with_the_sign_in_key(self):
        key, token = generate_service()
        await self.install_first_sign_in_keys(token, key)
        arena = await self.create_arena(token)
        joined = await self.call(token, "POST", f"{arena}/join")
        old_identity = self.convert_token(joined["token"])
        renewed_identity = await self.join({"token": old_identity})
        link = await self.create_link(renewed_identity, arena, "student")
        student, *sockets = await self.connect_student(link)
        account = await self.create_account("ada")
        unaffected_tokens = [
            (await self.call(account, "POST", f"{arena}/join"))["token"],
            (await self.create_link(account, arena, "student"))["token"],
            self.cluster.sign_token(role="student", sub="bob", arena=joined["arena_id"]),
        ]
        await self.call(self.admin, "POST", "/v1/revocations", {"subject": "other"})
        await self.change_key("delete", await self.add_token_key())
        await self.join({"token": old_identity})

        await self.change_key("delete", key)
        await self.expect_request_for_new_link(
            old_identity, renewed_identity, link["token"], student
        )
        for socket in sockets:
            self.assertEqual(await receive_error(socket), "unauthenticated")
        for token in unaffected_tokens:
            await self.join({"token": token})
