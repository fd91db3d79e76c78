"""A WebSocket client that sends any bytes, and checks the framing of all that it receives."""

import asyncio
import struct
from urllib.parse import urlsplit

FINAL = 0x80
CONTINUATION, TEXT, BINARY, CLOSE, PING, PONG = 0x0, 0x1, 0x2, 0x8, 0x9, 0xA
MASKING_KEY = b"\x37\xfa\x21\x3d"
# The example of RFC 6455 section 1.3.
KEY, ACCEPT_VALUE = "dGhlIHNhbXBsZSBub25jZQ==", "s3pPLMBiTxaQ9kYGzzhZRbK+xOo="


def encode_header(first_byte: int, size: int, size_byte_count: int | None = None) -> bytes:
    """Uses the shortest encoding of `size` unless `size_byte_count` is 2 or 8."""
    if size_byte_count is None:
        size_byte_count = 0 if size < 126 else 2 if size < 65536 else 8
    if size_byte_count == 0:
        return bytes([first_byte, 0x80 | size]) + MASKING_KEY
    marker = 126 if size_byte_count == 2 else 127
    return bytes([first_byte, 0x80 | marker]) + size.to_bytes(size_byte_count) + MASKING_KEY


def encode_frame(
    first_byte: int, payload: bytes = b"", size_byte_count: int | None = None
) -> bytes:
    masked_payload = bytes(byte ^ MASKING_KEY[index % 4] for index, byte in enumerate(payload))
    return encode_header(first_byte, len(payload), size_byte_count) + masked_payload


def encode_close(code: int, reason: bytes = b"") -> bytes:
    return encode_frame(FINAL | CLOSE, code.to_bytes(2) + reason)


class RawSocket:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.reader, self.writer = reader, writer
        self.status = 0
        self.headers: dict[str, str] = {}

    @classmethod
    async def connect(cls, url: str, method: str = "GET", **headers: str | None) -> "RawSocket":
        """`headers` has underscores for hyphens, and None to omit a header of the handshake."""
        address = urlsplit(url)
        socket = cls(*await asyncio.open_connection(address.hostname, address.port))
        headers = {
            "host": address.netloc,
            "upgrade": "websocket",
            "connection": "Upgrade",
            "sec_websocket_key": KEY,
            "sec_websocket_version": "13",
            **headers,
        }
        lines = [f"{name.replace('_', '-')}: {text}\r\n" for name, text in headers.items() if text]
        socket.writer.write(f"{method} {address.path} HTTP/1.1\r\n{''.join(lines)}\r\n".encode())
        response = (await socket.reader.readuntil(b"\r\n\r\n")).decode()
        status_line, *lines = response.strip().splitlines()
        socket.status = int(status_line.split()[1])
        socket.headers = {line.split(": ")[0].lower(): line.split(": ", 1)[1] for line in lines}
        return socket

    async def receive_frame(self) -> tuple[int, bytes]:
        first_byte, size = await self.reader.readexactly(2)
        assert first_byte & 0xF0 == FINAL, f"first_byte={first_byte:#x} is not final and plain"
        assert size < 0x80, "the server masked a frame"
        if size >= 126:
            size_format, size_min = ("!H", 126) if size == 126 else ("!Q", 65536)
            size_bytes = await self.reader.readexactly(struct.calcsize(size_format))
            (size,) = struct.unpack(size_format, size_bytes)
            assert size >= size_min, f"size={size} does not have its shortest encoding"
        return first_byte & 0x0F, await self.reader.readexactly(size)

    async def receive_payload(self, expected_opcode: int, prefix: bytes = b"") -> bytes:
        """Skips other frames, such as a router's ticks, but not a close frame."""
        while True:
            opcode, payload = await self.receive_frame()
            if opcode == expected_opcode and payload.startswith(prefix):
                return payload
            assert opcode != CLOSE, f"unexpected close frame with payload={payload!r}"

    async def receive_close_code(self) -> int | None:
        """The server must end the stream after its close frame, and without a reset."""
        payload = await self.receive_payload(CLOSE)
        assert await self.reader.read() == b"", "data follows the close frame"
        return int.from_bytes(payload[:2]) if payload else None
