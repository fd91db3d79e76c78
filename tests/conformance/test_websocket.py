"""RFC 6455 on real sockets. tests/unit/net has the cases that need a virtual clock."""

import asyncio
import json
import secrets
from pathlib import Path

import fixture
import websockets
from client import messages
from harness.cluster import CLIENT_PORT
from raw_socket import (
    ACCEPT_VALUE,
    BINARY,
    CLOSE,
    CONTINUATION,
    FINAL,
    PING,
    PONG,
    TEXT,
    RawSocket,
    encode_close,
    encode_frame,
    encode_header,
)

PROBE = messages.encode_probe(7)
PROBE_ANSWER = bytes([messages.PROBE_ANSWER, 7])
VIOLATIONS = {
    "no mask": (bytes([FINAL | BINARY, len(PROBE)]) + PROBE, 1002),
    "ping without a mask": (bytes([FINAL | PING, 0]), 1002),
    **{
        f"reserved bit {bit:#x}": (encode_frame(FINAL | bit | BINARY), 1002) for bit in (64, 32, 16)
    },
    **{
        f"reserved opcode {opcode}": (encode_frame(FINAL | opcode), 1002)
        for opcode in [*range(3, 8), *range(11, 16)]
    },
    **{
        f"fragmented opcode {opcode}": (encode_frame(opcode), 1002)
        for opcode in (CLOSE, PING, PONG)
    },
    **{
        f"126 bytes in opcode {opcode}": (encode_frame(FINAL | opcode, b"\x03\xe8" * 63), 1002)
        for opcode in (CLOSE, PING, PONG)
    },
    "continuation without a start": (encode_frame(FINAL | CONTINUATION), 1002),
    "start within a message": (encode_frame(BINARY) + encode_frame(FINAL | BINARY), 1002),
    "16-bit length of 125": (encode_frame(FINAL | BINARY, bytes(125), 2), 1002),
    "64-bit length of 2": (encode_frame(FINAL | BINARY, PROBE, 8), 1002),
    "64-bit length of 65535": (encode_header(FINAL | BINARY, 65535, 8), 1002),
    "length with its top bit set": (encode_header(FINAL | BINARY, 1 << 63), 1002),
    "largest length": (encode_header(FINAL | BINARY, (1 << 63) - 1), 1009),
    "4097 bytes": (encode_frame(FINAL | BINARY, bytes(4097)), 1009),
    "4097 bytes in fragments": (encode_frame(BINARY, bytes(4096)) + encode_frame(0, b"x"), 1009),
    "text": (encode_frame(FINAL | TEXT, b"text"), 1003),
    "close with 1 byte": (encode_frame(FINAL | CLOSE, b"\x03"), 1002),
    "close with a surrogate": (encode_close(1000, b"\xed\xa0\x80"), 1007),
    "close with a truncated character": (encode_close(1000, b"a\xc3"), 1007),
    **{
        f"close with code {code}": (encode_close(code), 1002)
        for code in (0, 999, 1004, 1005, 1006, 1015, 1016, 2999, 5000, 65535)
    },
}


class Conformance:
    """The tests of one endpoint."""

    async def asyncSetUp(self):
        await super().asyncSetUp()
        arena = await self.create_arena(self.admin)
        self.token = await self.join(await self.create_link(self.admin, arena, "student"))

    async def connect_raw(self, *arguments, **headers):
        socket = await RawSocket.connect(self.get_url(), *arguments, **headers)
        self.addCleanup(socket.writer.close)
        return socket

    async def open_raw(self):
        """Returns a socket whose first message the server has accepted."""
        socket = await self.connect_raw()
        for message in (self.encode_first_message(), PROBE):
            socket.writer.write(encode_frame(FINAL | BINARY, message))
        await socket.receive_payload(BINARY, PROBE_ANSWER)
        return socket

    async def test_handshake(self):
        socket = await self.connect_raw(
            upgrade="WebSocket",
            connection="keep-alive, upgrade",
            sec_websocket_extensions="permessage-deflate",
            sec_websocket_protocol="chat",
        )
        self.assertEqual(
            (socket.status, socket.headers["sec-websocket-accept"]), (101, ACCEPT_VALUE)
        )
        self.assertNotIn("sec-websocket-extensions", socket.headers)
        self.assertNotIn("sec-websocket-protocol", socket.headers)
        for headers in (
            {"upgrade": None},
            {"connection": "keep-alive"},
            {"sec_websocket_key": None},
            {"sec_websocket_key": "c2hvcnQ="},
            {"method": "POST"},
            {"sec_websocket_version": "8"},
        ):
            with self.subTest(headers):
                socket = await self.connect_raw(**headers)
                self.assertIn(socket.status, range(400, 500))
        self.assertEqual(socket.headers["sec-websocket-version"], "13")

    async def test_fragments_with_interleaved_control_frames(self):
        socket = await self.connect_raw()
        message = self.encode_first_message()
        socket.writer.write(encode_frame(BINARY) + encode_frame(CONTINUATION, message[:5]))
        for payload in (b"", bytes(range(125))):
            socket.writer.write(encode_frame(FINAL | PONG) + encode_frame(FINAL | PING, payload))
            self.assertEqual(await socket.receive_payload(PONG), payload)
        socket.writer.write(encode_frame(FINAL | CONTINUATION, message[5:]))
        for byte in encode_frame(BINARY, PROBE) + encode_frame(FINAL | CONTINUATION):
            socket.writer.write(bytes([byte]))
            await asyncio.sleep(0.002)
        await socket.receive_payload(BINARY, PROBE_ANSWER)

    async def test_close_code_is_echoed(self):
        for code in (None, 1000, 1001, 1003, 1007, 1011, 1014, 3000, 4999):
            with self.subTest(code):
                socket = await self.open_raw()
                close = (
                    encode_close(code, "é".encode() * 61) if code else encode_frame(FINAL | CLOSE)
                )
                socket.writer.write(encode_frame(BINARY, b"incomplete") + close)
                self.assertEqual(await socket.receive_close_code(), code)

    async def test_violation_closes_with_its_code(self):
        for name, (data, expected_code) in VIOLATIONS.items():
            with self.subTest(name):
                socket = await self.connect_raw()
                socket.writer.write(data)
                self.assertEqual(await socket.receive_close_code(), expected_code)

    async def test_close_frame_reaches_a_client_that_is_still_sending(self):
        socket = await self.open_raw()
        socket.writer.write(encode_header(FINAL | BINARY, 1_000_000) + bytes(1_000_000))
        self.assertEqual(await socket.receive_close_code(), 1009)

    async def test_python_websockets(self):
        async with websockets.connect(self.get_url(), max_queue=None) as socket:
            message = self.encode_first_message()
            await socket.send([message[:3], message[3:]])
            await (await socket.ping(b"payload"))
            await socket.send(PROBE)
            while not (await socket.recv()).startswith(PROBE_ANSWER):
                pass
            await socket.close(4000)
            self.assertEqual((socket.close_code, socket.extensions), (4000, []))

    async def test_node_ws_and_chromium(self):
        process = await asyncio.create_subprocess_exec(
            *("node", Path(__file__).with_name("clients.js"), self.get_url()),
            *(self.encode_first_message().hex() for _ in range(8)),
            stdout=asyncio.subprocess.PIPE,
        )
        output, _ = await process.communicate()
        observed = json.loads(output)
        codes = {"close": 4000, "text": 1003, "oversized": 1009, "megabyte": 1009}
        expected = {name: [code, True, "", 0] for name, code in codes.items()}
        self.assertEqual(observed["ws"], expected)
        # With any server, Chromium reports wasClean=false if bufferedAmount is not yet 0.
        buffered_amount = observed["chromium"]["megabyte"][3]
        expected["megabyte"] = [1009, buffered_amount == 0, "", buffered_amount]
        self.assertEqual(observed["chromium"], expected)


class GatewayTest(Conformance, fixture.ClusterTest):
    def get_url(self):
        return f"ws://{self.cluster.subnet}.{self.cluster.gateways[0]}:{CLIENT_PORT}/v1/commands"

    def encode_first_message(self):
        return messages.encode_open_epoch(secrets.randbits(64), 1, 0, self.token)


class RouterTest(Conformance, fixture.ClusterTest):
    def get_url(self):
        return f"ws://{self.cluster.subnet}.{self.cluster.routers[0]}:{CLIENT_PORT}/v1/view"

    def encode_first_message(self):
        return messages.encode_subscribe(0, 0, self.token)
