"""The roster, removals, revocations, teacher actions and key rotation."""

import asyncio
import secrets
import time

import jwt
from client import payloads
from client.http_api import sign_token
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec, rsa
from fixture import ClusterTest, receive_error, wait_until
from harness.cluster import CLUSTER_ID
from key_fixture import KeyClusterTest


class RevocationTest(ClusterTest):
    async def wait_for_roster(self, arena, expected_rows, spectator_count=0):
        async def has_expected_roster():
            roster = await self.call(self.admin, "GET", f"{arena}/roster")
            rows = [(row["name"], row["status"]) for row in roster["participants"]]
            return (rows, roster["spectator_count"]) == (expected_rows, spectator_count)

        await wait_until(has_expected_roster)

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

    async def test_step_and_reset_report_what_the_world_did(self):
        arena = await self.create_arena(self.admin)

        async def submit_action(action, **fields):
            body = {"action": action, **fields}
            status, value = await self.request(self.admin, "POST", f"{arena}/actions", body)
            return value["error"]["message"].split("=")[-1] if status == 409 else status

        self.assertEqual((await self.call(self.admin, "GET", f"{arena}/controls"))["tick"], 0)
        results = [await submit_action(action) for action in ("step", "pause", "step")]
        self.assertEqual(results, ["not_paused", 200, 200])
        results = await asyncio.gather(submit_action("reset"), submit_action("reset"))
        self.assertCountEqual(results, [200, "too_frequent"])
        permissions = {"can_move_unowned": False, "can_move_others": True, "body_quota": 7}
        permissions |= {"can_remove_others": False, "joint_quota": 8}
        await submit_action("set_permissions", **permissions)

        async def has_permissions():
            controls = await self.call(self.admin, "GET", f"{arena}/controls")
            return controls["is_paused"] and permissions.items() <= controls.items()

        await wait_until(has_permissions)
        for fields in ({}, {"is_drive_only": 1}):
            self.assertEqual(await submit_action("set_permissions", **fields), 400)
        self.assertEqual(await submit_action("set_permissions", is_drive_only=True), 200)
        permissions["is_drive_only"] = True
        await wait_until(has_permissions)

    async def test_token_of_an_arena_without_a_subject_is_a_revocable_link(self):
        arena = await self.create_arena(self.admin)
        body = {"role": "student", "arena_id": int(arena.rsplit("/", 1)[1])}
        link = await self.call(self.admin, "POST", "/v1/tokens", body)
        [listed_link] = (await self.call(self.admin, "GET", f"{arena}/links"))["links"]
        self.assertEqual((listed_link["id"], listed_link["role"]), (link["id"], "student"))
        _, session, _ = await self.connect_student(link)
        await self.call(self.admin, "DELETE", f"{arena}/links/{link['id']}")
        self.assertEqual(await receive_error(session), "token_revoked")
        for arena_id in (990001, 999999, 0):
            error = await self.get_error(
                self.admin, "POST", "/v1/tokens", body | {"arena_id": arena_id}
            )
            self.assertEqual(error, "not_found", arena_id)

    async def test_link_admits_its_limit_and_a_removal_makes_room(self):
        arena = await self.create_arena(self.admin)
        link = await self.create_link(self.admin, arena, "student", participant_limit=2)
        tokens = [await self.join(link) for _ in range(3)]
        errors = [(await self.open_session(token))[1] for token in tokens + tokens[:1]]
        self.assertEqual(errors, [None, None, "limit_exceeded", None])
        self.assertEqual(await self.get_error(link["token"], "POST", "/v1/join"), "limit_exceeded")
        await self.call(self.admin, "DELETE", f"{arena}/participants/2")
        self.assertIsNone((await self.open_session(tokens[2]))[1])

    async def test_offline_students_leave_room_and_can_be_cleared(self):
        arena = await self.create_arena(self.admin)
        link = await self.create_link(self.admin, arena, "student", participant_limit=1)

        async def wait_for_roster(*expected):
            async def has_roster():
                roster = await self.call(self.admin, "GET", f"{arena}/roster")
                entries = tuple((entry["id"], entry["status"]) for entry in roster["participants"])
                return entries == expected

            await wait_until(has_roster)

        first_token = await self.join(link)
        await (await self.open_session(first_token))[0].close()
        await wait_for_roster((1, "offline"))
        second_socket, error = await self.open_session(await self.join(link))
        self.assertIsNone(error)
        self.assertEqual((await self.open_session(first_token))[1], "limit_exceeded")
        await self.call(self.admin, "POST", f"{arena}/roster/clear", {"participant_ids": [2]})
        await wait_for_roster((1, "offline"), (2, "stale"))
        await self.call(self.admin, "POST", f"{arena}/roster/clear")
        await second_socket.close()
        await wait_for_roster((2, "offline"))
        self.assertIsNone((await self.open_session(first_token))[1])
        await wait_for_roster((1, "stale"), (2, "offline"))

    async def test_teacher_account_owns_at_most_200_arenas(self):
        owner = await self.create_account("cy")
        request = owner, "POST", "/v1/arenas", {"name": "a", "scene": {}}
        errors = await asyncio.gather(*(self.get_error(*request) for _ in range(220)))
        self.assertLessEqual(set(errors), {None, "limit_exceeded"})
        while await self.get_error(*request) is None:
            pass
        arenas = await self.call(owner, "GET", "/v1/arenas?limit=1000")
        self.assertEqual(len(arenas["arenas"]), 200)


class FailoverTest(ClusterTest):
    async def test_revocation_with_remove_objects_survives_the_loss_of_its_leader(self):
        arena = await self.create_arena(self.admin)
        link = await self.create_link(self.admin, arena, "student")
        token, session, view = await self.connect_student(link)
        self.assertIsNone(await self.submit_command(session, 1, payloads.encode_claim_rover()))
        leader_id = (await self.call(self.admin, "GET", arena))["leader_node_id"]
        target = f"{arena}/links/{link['id']}?remove_objects=true"
        self.cluster.stop_nodes([leader_id])
        revocation = asyncio.create_task(self.get_error(self.admin, "DELETE", target))
        await asyncio.sleep(0.05)
        self.cluster.kill_nodes([leader_id])
        self.assertIsNone(await revocation)
        self.assertEqual(await receive_error(view), "token_revoked")
        await self.expect_revoked(token)
        self.cluster.start_nodes([leader_id])

        async def has_one_removal():
            history = await self.call(self.admin, "GET", f"{arena}/history")
            return history.count(bytes([20, 1, 0, 0, 0, 1])) == 1

        await wait_until(has_one_removal)


class TokenKeyTest(KeyClusterTest):
    async def test_secret_key_rotates_without_a_restart(self):
        old_key, new_key = self.cluster.token_key, secrets.token_hex(32).encode()
        await self.reload_key_file("token.key", new_key, old_key)
        await self.change_key("enable", new_key)
        account = await self.create_account("ada")
        arena = await self.create_arena(account)
        arena_id = int(arena.split("/")[-1])
        claims = {"aud": CLUSTER_ID, "role": "student", "sub": "eve", "arena": arena_id}
        old_token, new_token = (sign_token(key, **claims) for key in (old_key, new_key))
        old_view = await self.open_view(old_token)
        await old_view.recv()
        old_session, _ = await self.open_session(old_token)
        new_session, _ = await self.open_session(new_token)
        old_link = {"token": sign_token(old_key, aud=CLUSTER_ID, role="teacher", arena=arena_id)}
        guest = await self.join({"token": await self.join(old_link)})
        guest_link = await self.create_link(guest, arena, "teacher")
        longer_link = await self.create_link(guest, arena, "student", ttl_s=300 * 86400)
        short_link = await self.create_link(guest, arena, "teacher", ttl_s=5)
        indirect_link = await self.create_link(short_link["token"], arena, "student")
        expiry = int(time.time()) + 5
        expiring_guest = sign_token(old_key, **{**claims, "role": "teacher", "exp": expiry})
        expired_guest_link = await self.create_link(expiring_guest, arena, "student")
        account_link = await self.create_link(self.admin, arena, "student")
        _, *guest_sockets = await self.connect_student(guest_link)
        _, *student_sockets = await self.connect_student(longer_link)
        await asyncio.sleep(expiry - time.time())
        await self.change_key("disable", old_key)
        for token in self.admin, guest, guest_link["token"]:
            self.assertEqual(await self.get_error(token, "POST", "/v1/join"), "unauthenticated")
        await self.join(account_link)
        for socket in (old_view, old_session, *guest_sockets, *student_sockets):
            self.assertEqual(await receive_error(socket), "unauthenticated")
        for link in longer_link, indirect_link:
            error = await self.get_error(link["token"], "POST", "/v1/join")
            self.assertEqual(error, "unauthenticated")
        await self.join(expired_guest_link)
        self.assertIsNone(await self.submit_command(new_session, 1, payloads.encode_claim_rover()))
        await self.call(account, "GET", "/v1/arenas")
        await self.change_key("enable", old_key)
        for link in old_link, guest_link, longer_link, indirect_link:
            await self.join(link)


class SignInKeyTest(KeyClusterTest):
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
            await self.install_first_sign_in_keys(token, *texts)
        for token in [
            *(sign_token(text, **claims) for text in texts),
            jwt.encode(claims, None, "none"),
            jwt.encode(claims, keys["RS256"], "RS512"),
            jwt.encode(claims, ec.generate_private_key(ec.SECP256R1()), "ES256"),
            jwt.encode({**claims, "role": "admin"}, keys["ES256"], "ES256"),
            jwt.encode({**claims, "aud": "other"}, keys["ES256"], "ES256"),
        ]:
            self.assertEqual(await self.get_error(token, "GET", "/v1/arenas"), "unauthenticated")
