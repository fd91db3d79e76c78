"""Open bugs. Each scenario runs in asyncSetUp(), where an exception is not an expected failure."""

import asyncio
import contextlib
import shutil
import unittest

import jwt
from access_fixture import AccessTest
from backup_fixture import BackupClusterTest
from client import messages, payloads
from client.view import read_header
from client.wire import Reader
from fixture import TIMEOUT_S, receive_error, wait_until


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


class ProtocolVersionOneGenerationTest(AccessTest):
    """A client finds a result by the tick and index of its acknowledgement."""

    # Exceeds the ticks that the new generation commits before the command.
    ABANDONED_TICK_COUNT = 900

    async def force_recovery(self, survivor_id, lost_ids):
        self.cluster.power_off_nodes(lost_ids)
        self.cluster.call_relay("discard_held_bytes")
        for node_id in lost_ids:
            shutil.rmtree(self.cluster.get_data_directory(node_id))

        async def is_accepted():
            arguments = "force-recovery", "--accept-data-loss"
            return (await self.cluster.run_log_command(survivor_id, *arguments))[0] == 0

        await wait_until(is_accepted)
        self.cluster.heal_faults()

    async def commit_command(self, token):
        """Returns the command's tick, or None if the session is refused."""
        async with asyncio.timeout(TIMEOUT_S):
            while True:
                session, error = await self.open_session(token)
                if error in messages.RETRYABLE_ERRORS:
                    await asyncio.sleep(0.1)
                    continue
                if error:
                    return None
                await session.send(
                    messages.encode_submit_command(1, 0, payloads.encode_claim_rover())
                )
                if (message := await session.recv())[0] == messages.ACKNOWLEDGEMENT:
                    return Reader(message[1:]).read_varints(3)[2]
                await session.close()

    async def asyncSetUp(self):
        await super().asyncSetUp()
        await self.wait_for_redundancy()
        arena = await self.create_arena(self.admin)
        arena_id = int(arena.split("/")[-1])
        token = self.cluster.sign_token(role="student", sub="ada", arena=arena_id)
        view = await self.open_view(token)
        # The survivor stores the arena during these ticks.
        while (first_tick := await receive_frame_tick(view)) < 120:
            pass
        await self.wait_for_redundancy()
        leader_id = (await self.call(self.admin, "GET", arena))["leader_node_id"]
        survivor_id, follower_id = set(self.cluster.sequencers) - {leader_id}
        self.cluster.partition_nodes([survivor_id], [leader_id, follower_id])
        end_tick = (await self.call(self.admin, "GET", arena))["tick"]
        end_tick += self.ABANDONED_TICK_COUNT
        while await receive_frame_tick(view) < end_tick:
            pass
        self.previous_generation_ticks = range(first_tick, end_tick)
        await view.close()
        await self.force_recovery(survivor_id, [leader_id, follower_id])
        self.acknowledged_tick = await self.commit_command(token)

    @unittest.expectedFailure
    def test_acknowledgement_names_no_frame_of_the_previous_generation(self):
        self.assertNotIn(self.acknowledged_tick, self.previous_generation_ticks)


class ProtocolVersionOneRollbackTest(BackupClusterTest):
    """A view cannot go back in ticks, so a client that holds an abandoned one must join again."""

    ABANDONED_TICK_COUNT = 600

    async def resume_view(self, token, header):
        """Returns the name of the final error, or None once the view continues."""
        subscribe = messages.encode_subscribe(header.tick + 1, header.view_hash, token, version=1)
        async with asyncio.timeout(2 * TIMEOUT_S):
            while True:
                view = await self.connect(self.cluster.routers[0], "/v1/view")
                await view.send(subscribe)
                # The router closes a connection whose tick does not arrive within 3 s.
                with contextlib.suppress(*messages.TRANSPORT_ERRORS):
                    message = await receive_message(
                        view, messages.SNAPSHOT, messages.FRAME, messages.CONNECTION_ERROR
                    )
                    if message[0] != messages.CONNECTION_ERROR:
                        return None
                    if (error := messages.ERROR_NAMES[message[1]]) not in messages.RETRYABLE_ERRORS:
                        return error
                await view.close()
                await asyncio.sleep(0.1)

    async def asyncSetUp(self):
        await super().asyncSetUp()
        (arena_id,) = await self.create_arenas(1)
        token = self.cluster.sign_token(role="student", sub="ada", arena=arena_id)
        await self.copy_disks()
        view = await self.open_view(token)
        while (header := await receive_frame_header(view)).tick < self.ABANDONED_TICK_COUNT:
            pass
        await view.close()
        await self.roll_back_disks()
        self.error = await self.resume_view(token, header)

    @unittest.expectedFailure
    def test_view_of_an_abandoned_tick_ends_with_conflict(self):
        self.assertEqual(self.error, "conflict")
