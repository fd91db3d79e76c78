"""The roster, removals, revocations, key rotation and limits."""

import asyncio
import resource
import secrets
import signal
import time
from pathlib import Path

import jwt
import websockets
from client import messages, payloads
from client.http_api import sign_token
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec, rsa
from fixture import ClusterTest, receive_error, wait_until
from harness.cluster import CLUSTER_ID


class RevocationTest(ClusterTest):
    async def connect_student(self, link, **body):
        token = await self.join(link, **body)
        session, error = await self.open_session(token)
        self.assertIsNone(error)
        view = await self.open_view(token)
        await view.recv()
        return token, session, view

    async def wait_for_roster(self, arena, expected_rows, spectator_count=0):
        async def has_expected_roster():
            roster = await self.call(self.admin, "GET", f"{arena}/roster")
            rows = [(row["name"], row["status"]) for row in roster["participants"]]
            return (rows, roster["spectator_count"]) == (expected_rows, spectator_count)

        await wait_until(has_expected_roster)

    async def expect_revoked(self, token):
        self.assertEqual(await self.get_error(token, "POST", "/v1/join"), "token_revoked")
        self.assertEqual((await self.open_session(token))[1], "token_revoked")
        self.assertEqual(await receive_error(await self.open_view(token)), "token_revoked")

    async def test_roster_follows_a_student_who_falls_silent_and_leaves(self):
        arena = await self.create_arena(self.admin)
        await self.open_view(
            await self.join(await self.create_link(self.admin, arena, "spectator"))
        )
        link = await self.create_link(self.admin, arena, "student")
        _, session, view = await self.connect_student(link, name="李 <b>é")
        await self.wait_for_roster(arena, [("李 <b>é", "live")], 1)
        await self.wait_for_roster(arena, [("李 <b>é", "stale")], 1)
        await asyncio.gather(session.close(), view.close())
        await self.wait_for_roster(arena, [("李 <b>é", "offline")], 1)

    async def test_revocations_end_connections_and_survive_a_restart_of_every_node(self):
        owners = [await self.create_account(subject) for subject in ("ada", "bob")]
        arena, other_arena = [await self.create_arena(owner) for owner in owners]
        teacher_link = await self.create_link(owners[0], arena, "teacher")
        link = await self.create_link(owners[0], arena, "student")
        students = [
            await self.connect_student(link),
            await self.connect_student(
                await self.create_link(teacher_link["token"], arena, "student")
            ),
            await self.connect_student(await self.create_link(owners[1], other_arena, "student")),
        ]
        classmate, classmate_session, _ = await self.connect_student(link)
        await self.call(owners[0], "DELETE", f"{arena}/participants/1")
        await self.call(owners[0], "DELETE", f"{arena}/links/{teacher_link['id']}")
        await self.call(self.admin, "POST", "/v1/revocations", {"token": owners[1]})
        for token, session, view in students:
            self.assertEqual(await receive_error(session), "token_revoked")
            self.assertEqual(await receive_error(view), "token_revoked")
            await self.expect_revoked(token)
        claim = payloads.encode_claim_rover()
        self.assertIsNone(await self.submit_command(classmate_session, 1, claim))
        history = await self.call(self.admin, "GET", f"{arena}/history")
        self.assertIn(bytes([20, 1, 0, 0, 0, 1]), history)

        self.cluster.kill_nodes(self.cluster.node_ids)
        self.cluster.start_nodes(self.cluster.node_ids)
        await self.wait_for_cluster()
        for token, _, _ in students:
            await self.expect_revoked(token)
        self.assertIsNone((await self.open_session(classmate))[1])
        self.assertEqual(await self.get_error(owners[1], "GET", other_arena), "token_revoked")
        await self.call(await self.create_account("bob"), "GET", other_arena)

    async def test_action_wakes_an_arena_and_is_verified(self):
        arena = await self.create_arena(self.admin)
        tick = (await self.call(self.admin, "POST", f"{arena}/actions", {"action": "pause"}))[
            "tick"
        ]

        async def is_verified():
            return (await self.call(self.admin, "GET", arena))["verified_tick"] >= tick

        await wait_until(is_verified)
        self.assertEqual((await self.call(self.admin, "GET", arena))["command_count"], 1)

    async def test_link_admits_its_limit_and_a_removal_makes_room(self):
        arena = await self.create_arena(self.admin)
        link = await self.create_link(self.admin, arena, "student", participant_limit=2)
        tokens = [await self.join(link) for _ in range(3)]
        errors = [(await self.open_session(token))[1] for token in tokens + tokens[:1]]
        self.assertEqual(errors, [None, None, "limit_exceeded", None])
        self.assertEqual(await self.get_error(link["token"], "POST", "/v1/join"), "limit_exceeded")
        await self.call(self.admin, "DELETE", f"{arena}/participants/2")
        self.assertIsNone((await self.open_session(tokens[2]))[1])

    async def test_teacher_account_owns_at_most_200_arenas(self):
        owner = await self.create_account("cy")
        request = owner, "POST", "/v1/arenas", {"name": "a", "scene": {}}
        errors = await asyncio.gather(*(self.get_error(*request) for _ in range(220)))
        self.assertLessEqual(set(errors), {None, "limit_exceeded"})
        while await self.get_error(*request) is None:
            pass
        arenas = await self.call(owner, "GET", "/v1/arenas?limit=1000")
        self.assertEqual(len(arenas["arenas"]), 200)


class KeyTest(ClusterTest):
    async def reload_keys(self, file_name, content, token, expected_error):
        (self.cluster.directory / file_name).write_bytes(content)
        self.cluster.signal_nodes(self.cluster.gateways + self.cluster.routers, signal.SIGHUP)

        async def is_reloaded():
            return await self.get_error(token, "GET", "/v1/arenas") == expected_error

        await wait_until(is_reloaded)

    async def test_secret_key_rotates_without_a_restart(self):
        old_key, new_key = self.cluster.token_key, secrets.token_hex(32).encode()
        token = sign_token(new_key, aud=CLUSTER_ID, role="admin", sub="a")
        await self.reload_keys("token.key", new_key + b"\r\n" + old_key, token, None)
        account = await self.create_account("ada")
        await self.reload_keys("token.key", new_key, self.admin, "unauthenticated")
        await self.call(account, "GET", "/v1/arenas")
        await self.reload_keys("token.key", old_key, self.admin, None)

    async def test_sign_in_service_keys_verify_their_own_algorithm_only(self):
        keys = {
            "ES256": ec.generate_private_key(ec.SECP256R1()),
            "RS256": rsa.generate_private_key(65537, 2048),
        }
        encoding = serialization.Encoding.PEM, serialization.PublicFormat.SubjectPublicKeyInfo
        texts = [key.public_key().public_bytes(*encoding) for key in keys.values()]
        claims = {"aud": CLUSTER_ID, "role": "teacher", "sub": "ada", "exp": int(time.time()) + 600}
        for algorithm, key in keys.items():
            token = jwt.encode(claims, key, algorithm)
            await self.reload_keys("sign_in.pem", b"".join(texts), token, None)
        for token in [
            *(sign_token(text, **claims) for text in texts),
            jwt.encode(claims, None, "none"),
            jwt.encode(claims, keys["RS256"], "RS512"),
            jwt.encode(claims, ec.generate_private_key(ec.SECP256R1()), "ES256"),
            jwt.encode({**claims, "role": "admin"}, keys["ES256"], "ES256"),
            jwt.encode({**claims, "aud": "other"}, keys["ES256"], "ES256"),
        ]:
            self.assertEqual(await self.get_error(token, "GET", "/v1/arenas"), "unauthenticated")


class LimitTest(ClusterTest):
    async def test_limits_refuse_under_a_memory_cap(self):
        arena = await self.create_arena(self.admin)
        token = await self.join(await self.create_link(self.admin, arena, "student"))
        for node_id in self.cluster.gateways + self.cluster.routers:
            process_id = self.cluster.processes[node_id].pid
            page_count = int(Path(f"/proc/{process_id}/statm").read_text().split()[0])
            size = page_count * resource.getpagesize() + (256 << 20)
            resource.prlimit(process_id, resource.RLIMIT_AS, (size, size))
        silent_sockets = [
            await self.connect(self.cluster.gateways[0], "/v1/commands"),
            await self.connect(self.cluster.routers[0], "/v1/view"),
        ]
        nested_scene = []
        for _ in range(40):
            nested_scene = [nested_scene]
        for request in [
            (token + "x" * 9000, "POST", "/v1/join"),
            (token, "POST", "/v1/join", {"name": "x" * 5000}),
            (self.admin, "POST", "/v1/arenas", {"name": "a", "scene": nested_scene}),
        ]:
            self.assertEqual(await self.get_error(*request), "too_large")
        session, _ = await self.open_session(token)
        claim = payloads.encode_claim_rover()
        for sequence in range(1, 1000):
            await session.send(messages.encode_submit_command(sequence, 0, claim))
        outcomes = [await session.recv() for _ in range(999)]
        self.assertTrue(any(b"commands per second" in outcome for outcome in outcomes))
        for socket in (session, await self.open_view(token)):
            await socket.send(bytes(5000))
            with self.assertRaises(websockets.ConnectionClosed) as raised:
                await receive_error(socket)
            self.assertEqual(raised.exception.code, 1009)
        for socket in silent_sockets:
            self.assertEqual(await receive_error(socket), "timeout")
        await self.call(token, "POST", "/v1/join")
