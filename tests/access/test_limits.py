"""The stated limits, on gateways and routers whose address space may grow by only 256 MiB."""

import asyncio
import resource
import struct
from pathlib import Path

import websockets
import xxhash
from client import messages, payloads
from fixture import ClusterTest, receive_error, wait_until
from harness.cluster import CLIENT_PORT

ZSTD_BLOCK_BYTES = 128 << 10
LESSON_FILE = Path(__file__).parents[1] / "releases/0.1.0/lesson.experiment"


def cap_memory(process_id):
    page_count = int(Path(f"/proc/{process_id}/statm").read_text().split()[0])
    size = page_count * resource.getpagesize() + (256 << 20)
    resource.prlimit(process_id, resource.RLIMIT_AS, (size, resource.RLIM_INFINITY))


def encode_zero_frame(size):
    """Returns a zstd frame of `size` zero bytes, in run-length blocks."""
    block_count = size // ZSTD_BLOCK_BYTES
    headers = [
        ZSTD_BLOCK_BYTES << 3 | 2 | (index == block_count - 1) for index in range(block_count)
    ]
    blocks = b"".join(struct.pack("<I", header) for header in headers)
    return struct.pack("<IBBQ", 0xFD2FB528, 0xC0, 0x38, size) + blocks


class LimitTest(ClusterTest):
    async def asyncSetUp(self):
        await super().asyncSetUp()
        for node_id in self.cluster.gateways + self.cluster.routers:
            cap_memory(self.cluster.processes[node_id].pid)

    async def send_raw_request(self, token, start, *fields, body=""):
        address = f"{self.cluster.subnet}.{self.cluster.gateways[0]}"
        reader, writer = await asyncio.open_connection(address, CLIENT_PORT)
        self.addCleanup(writer.close)
        lines = [
            f"{start} HTTP/1.1",
            "Host: a",
            f"Authorization: Bearer {token}",
            *fields,
            "",
            body,
        ]
        writer.write("\r\n".join(lines).encode())
        return reader, writer

    async def test_teacher_keeps_at_most_three_arenas_running(self):
        owner = await self.create_account("grace")
        arenas = [await self.create_arena(owner) for _ in range(5)]

        def set_keep_running(token, arena, value):
            return self.get_error(token, "POST", f"{arena}/settings", {"keeps_running": value})

        async def has_verified_tick():
            return (await self.call(owner, "GET", arenas[0]))["verified_tick"] > 0

        self.assertEqual(await set_keep_running(owner, arenas[0], "yes"), "invalid_argument")
        for arena in [*arenas[:3], arenas[0]]:
            self.assertIsNone(await set_keep_running(owner, arena, True))
        await wait_until(has_verified_tick)
        self.assertEqual(await set_keep_running(owner, arenas[3], True), "limit_exceeded")
        self.assertIsNone(await set_keep_running(owner, arenas[0], False))
        self.assertIsNone(await set_keep_running(owner, arenas[3], True))
        self.assertIsNone(await set_keep_running(self.admin, arenas[4], True))
        settings = [(await self.call(owner, "GET", arena))["keeps_running"] for arena in arenas]
        self.assertEqual(settings, [False, True, True, True, True])

    async def test_requests_in_every_form_of_rfc_9112_are_answered(self):
        async def get_status(start, *fields, body=""):
            reader, writer = await self.send_raw_request(
                self.admin, start, *fields, f"Content-Length: {len(body)}", body=body
            )
            writer.write_eof()
            return int((await reader.readline()).split()[1])

        self.assertEqual(await get_status("POST /v1/arenas", body='{"name":"a","scene":{}}'), 201)
        self.assertEqual(await get_status("GET http://a/v1/%61renas?limit=%31"), 200)
        self.assertEqual(await get_status("HEAD /v1/arenas"), 200)
        self.assertEqual(await get_status("PUT /v1/arenas"), 405)
        fields = ["Connection: keep-alive", "Connection: Upgrade", "Upgrade: websocket"]
        fields += ["Sec-WebSocket-Version: 13", f"Sec-WebSocket-Key: {'A' * 22}=="]
        self.assertEqual(await get_status("GET /v1/commands", *fields), 101)

    async def test_message_size_nesting_rate_and_silence(self):
        arena = await self.create_arena(self.admin)
        token = await self.join(await self.create_link(self.admin, arena, "student"))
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

    async def test_import_that_decompresses_to_4_gib_is_refused(self):
        frame = encode_zero_frame(4 << 30)
        header = struct.pack("<IQ", len(frame), xxhash.xxh3_64_intdigest(frame))
        file = b"tickarena experiment 1\n" + header + frame
        status, value = await self.request(self.admin, "POST", "/v1/experiments", file)
        self.assertEqual(status, 413)
        self.assertIn("oversized record", value["error"]["message"])

    async def test_one_teacher_cannot_take_every_import_job(self):
        owners = [await self.create_account(subject) for subject in ("ada", "bob")]
        *errors, other_error = await asyncio.gather(
            *(
                self.get_error(owner, "POST", "/v1/experiments", LESSON_FILE.read_bytes())
                for owner in owners[:1] * 12 + owners[1:]
            )
        )
        self.assertEqual(set(errors), {None, "rate_limited"})
        self.assertIsNone(other_error)

    async def test_stalled_uploads_block_nobody_else(self):
        owner, other_owner = [await self.create_account(subject) for subject in ("eve", "zoe")]
        for path in ["/v1/experiments", "/v1/arenas"] * 30:
            await self.send_raw_request(owner, f"POST {path}", "Transfer-Encoding: chunked")
        body = {"name": "a", "scene": "{}" + " " * 100_000}
        arena = f"/v1/arenas/{(await self.call(other_owner, 'POST', '/v1/arenas', body))['id']}"
        await self.join(await self.create_link(other_owner, arena, "student"), name="Ann")
        await self.call(other_owner, "POST", "/v1/experiments", LESSON_FILE.read_bytes())
        await self.create_arena(owner)


class ConnectionLimitTest(ClusterTest):
    async def test_websockets_without_a_token_cannot_fill_a_gateway(self):
        gateway_id = self.cluster.gateways[0]
        self.cluster.kill_nodes([gateway_id])
        self.cluster.start_nodes([gateway_id], ["prlimit", "--nofile=200"])
        await self.wait_for_cluster()
        cap_memory(self.cluster.processes[gateway_id].pid)
        sockets = [await self.connect(gateway_id, "/v1/commands") for _ in range(250)]
        self.assertEqual(await receive_error(sockets[0]), "overloaded")
        await self.call(self.admin, "GET", "/v1/arenas")
        arena = await self.create_arena(self.admin)
        await self.connect_student(await self.create_link(self.admin, arena, "student"))
