"""The HTTP API and the tokens of docs/http-api.md."""

import asyncio
import base64
import hmac
import json
import time
from urllib.parse import urlsplit

from client.messages import TRANSPORT_ERRORS

RETRY_TIMEOUT_S = 60


class ApiError(Exception):
    """A request did not return the expected status."""


def encode_base64(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=")


def sign_token(key, **claims):
    parts = {"alg": "HS256", "typ": "JWT"}, {"exp": int(time.time()) + 86400, **claims}
    signed = b".".join(encode_base64(json.dumps(part).encode()) for part in parts)
    return (signed + b"." + encode_base64(hmac.digest(key, signed, "sha256"))).decode()


async def read_body(reader, fields):
    if b"transfer-encoding" not in fields:
        return await reader.readexactly(int(fields.get(b"content-length", 0)))
    chunks = []
    while size := int(await reader.readuntil(b"\r\n"), 16):
        chunks.append((await reader.readexactly(size + 2))[:-2])
    return b"".join(chunks)


async def send_request(url, method, path, token, body=None, timeout_s=7):
    """Returns the status and the body. The status is None if no response arrived."""
    address = urlsplit(url)
    content = json.dumps(body).encode() if isinstance(body, dict) else body or b""
    is_tls = address.scheme == "https"
    header = (
        f"{method} {path} HTTP/1.1\r\nHost: {address.netloc}\r\n"
        f"Authorization: Bearer {token}\r\nContent-Length: {len(content)}\r\n\r\n"
    )
    writer = None
    try:
        async with asyncio.timeout(timeout_s):
            reader, writer = await asyncio.open_connection(
                address.hostname, address.port or (443 if is_tls else 80), ssl=is_tls or None
            )
            writer.write(header.encode() + content)
            status_line, *lines = (await reader.readuntil(b"\r\n\r\n")).lower().splitlines()
            fields = dict(line.split(b":", 1) for line in lines if line)
            return int(status_line.split()[1]), await read_body(reader, fields)
    except TRANSPORT_ERRORS:
        return None, b""
    finally:
        if writer:
            writer.close()


class Api:
    def __init__(self, gateway_urls, admin_token):
        self.gateway_urls = list(gateway_urls)
        self.admin_token = admin_token

    async def fetch_bytes(self, method, path, body=None, token=None):
        """Repeats the request on each gateway in turn until it succeeds."""
        deadline = time.monotonic() + RETRY_TIMEOUT_S
        while True:
            url = self.gateway_urls[0]
            status, content = await send_request(url, method, path, token or self.admin_token, body)
            if status in (200, 201, 204):
                return content
            if status not in (None, 503, 504) or time.monotonic() > deadline:
                raise ApiError(f"{method} {url}{path}: status={status} body={content!r}")
            self.gateway_urls.sort(key=url.__eq__)
            await asyncio.sleep(0.05)

    async def fetch_json(self, method, path, body=None, token=None):
        return json.loads(await self.fetch_bytes(method, path, body, token))

    async def create_arena(self, name, scene):
        return (await self.fetch_json("POST", "/v1/arenas", {"name": name, "scene": scene}))["id"]

    async def get_arena(self, arena_id):
        return await self.fetch_json("GET", f"/v1/arenas/{arena_id}")

    async def join_arena(self, arena_id, role):
        """Joins with a new share link, and so as a new identity."""
        link = await self.fetch_json("POST", f"/v1/arenas/{arena_id}/links", {"role": role})
        return await self.fetch_json("POST", "/v1/join", token=link["token"])

    async def list_arenas(self):
        arenas, query = [], ""
        while True:
            page = await self.fetch_json("GET", f"/v1/arenas?limit=5{query}")
            arenas += page["arenas"]
            if page["next_after"] is None:
                return arenas
            query = f"&after={page['next_after']}"
