"""A real cluster per test class, and a client that validates each response against OpenAPI."""

import asyncio
import json
import os
import re
import secrets
import tempfile
import time
import unittest
from pathlib import Path

import jsonschema
from client import messages
from client.http_api import send_request
from harness.cluster import CLIENT_PORT, Cluster

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("TICKARENA", REPOSITORY / "build/release/bin/tickarena"))
TIMEOUT_S = 60
# An unused arena whose viewers may be behind a failed link ticks for up to 65 s.
HIBERNATION_TIMEOUT_S = 65 + TIMEOUT_S
CONNECTION_ERROR, EPOCH_OPENED, ACKNOWLEDGEMENT, REFUSAL, EPOCH_ENDED = 3, 0x12, 0x13, 0x14, 0x15


async def wait_until(predicate, timeout_s=TIMEOUT_S):
    deadline = time.monotonic() + timeout_s
    while not await predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{predicate.__name__} did not hold within {timeout_s} s")
        await asyncio.sleep(0.05)


async def receive_error(socket):
    """Skips other messages, and returns the name of the ConnectionError."""
    async with asyncio.timeout(TIMEOUT_S):
        while (message := await socket.recv())[0] != CONNECTION_ERROR:
            pass
    return messages.ERROR_NAMES[message[1]]


class ClusterTest(unittest.IsolatedAsyncioTestCase):
    # The sequencers beyond the first three are not started.
    SPARE_COUNT = 0

    @classmethod
    def setUpClass(cls):
        directory = Path(cls.enterClassContext(tempfile.TemporaryDirectory(dir="/var/tmp")))
        cls.cluster = cls.enterClassContext(Cluster(BINARY, directory, 3, cls.SPARE_COUNT))
        (directory / "sign_in.pem").touch()
        for node_id in cls.cluster.gateways:
            with cls.cluster.get_configuration_path(node_id).open("a") as file:
                file.write('token_public_key_file = "sign_in.pem"\n')
        spare_ids = cls.cluster.sequencers[3:]
        cls.cluster.start_nodes([id for id in cls.cluster.node_ids if id not in spare_ids])
        cls.admin = cls.cluster.api.admin_token
        cls.url = cls.cluster.api.gateway_urls[0]

    async def asyncSetUp(self):
        await self.wait_for_cluster()
        self.openapi = json.loads((await send_request(self.url, "GET", "/v1/openapi.json", ""))[1])

    async def asyncTearDown(self):
        for path in self.cluster.directory.glob("node-*.log"):
            self.assertNotIn("eyJ", path.read_text(), f"{path.name} has a token")
            self.assertNotIn(self.cluster.token_key.decode(), path.read_text())

    async def wait_for_cluster(self):
        async def is_ready():
            node_ids = self.cluster.gateways + self.cluster.routers
            urls = [f"http://{self.cluster.subnet}.{id}:{CLIENT_PORT}" for id in node_ids]
            return all([(await send_request(url, "GET", "/readyz", ""))[0] == 200 for url in urls])

        await wait_until(is_ready)

    async def request(self, token, method, target, body=None):
        """Returns the status and the parsed body, after validating both."""
        status, content = await send_request(self.url, method, target, token, body, TIMEOUT_S)
        path = target.split("?")[0]
        (operation,) = [
            item[method.lower()]
            for template, item in self.openapi["paths"].items()
            if re.fullmatch(re.sub(r"{\w+}", "[^/]+", template), path)
        ]
        response = operation["responses"]["default" if status >= 400 else str(status)]
        if "$ref" in response:
            response = self.openapi["components"]["responses"]["Error"]
        if not (media := response.get("content", {}).get("application/json")):
            return status, content
        value = json.loads(content)
        jsonschema.validate(value, {**media["schema"], "components": self.openapi["components"]})
        return status, value

    async def call(self, token, method, target, body=None):
        status, value = await self.request(token, method, target, body)
        self.assertLess(status, 300, (method, target, value))
        return value

    async def get_error(self, token, method, target, body=None):
        status, value = await self.request(token, method, target, body)
        return value["error"]["code"] if status >= 400 else None

    async def create_account(self, subject):
        body = {"role": "teacher", "subject": subject}
        return (await self.call(self.admin, "POST", "/v1/tokens", body))["token"]

    async def create_arena(self, token):
        """Returns the arena's path."""
        arena = await self.call(token, "POST", "/v1/arenas", {"name": "a", "scene": {}})
        return f"/v1/arenas/{arena['id']}"

    async def create_link(self, token, arena, role, **fields):
        return await self.call(token, "POST", f"{arena}/links", {"role": role, **fields})

    async def join(self, link, **body):
        return (await self.call(link["token"], "POST", "/v1/join", body or None))["token"]

    async def connect(self, node_id, path):
        url = f"ws://{self.cluster.subnet}.{node_id}:{CLIENT_PORT}{path}"
        socket = await messages.connect_websocket(url, TIMEOUT_S)
        self.addAsyncCleanup(socket.close)
        return socket

    async def open_view(self, token):
        socket = await self.connect(self.cluster.routers[0], "/v1/view")
        await socket.send(messages.encode_subscribe(0, 0, token))
        return socket

    async def open_session(self, token):
        """Returns the socket, and the name of the error if the session did not open."""
        socket = await self.connect(self.cluster.gateways[0], "/v1/commands")
        while True:
            await socket.send(messages.encode_open_epoch(secrets.randbits(64), 1, 0, token))
            message = await asyncio.wait_for(socket.recv(), TIMEOUT_S)
            if message[0] == messages.GENERATION_NOTICE:
                message = await asyncio.wait_for(socket.recv(), TIMEOUT_S)
            if message[0] != EPOCH_ENDED:
                is_open = message[0] == EPOCH_OPENED
                return socket, None if is_open else messages.ERROR_NAMES[message[1]]

    async def submit_command(self, socket, sequence, payload):
        """Returns the name of the refusal, or None. `sequence` must be below 128."""
        await socket.send(messages.encode_submit_command(sequence, 0, payload))
        message = await asyncio.wait_for(socket.recv(), TIMEOUT_S)
        self.assertIn(message[0], (ACKNOWLEDGEMENT, REFUSAL))
        return messages.ERROR_NAMES[message[2]] if message[0] == REFUSAL else None

    async def connect_student(self, link, **body):
        token = await self.join(link, **body)
        session, error = await self.open_session(token)
        self.assertIsNone(error)
        view = await self.open_view(token)
        await view.recv()
        return token, session, view

    async def expect_revoked(self, token):
        self.assertEqual(await self.get_error(token, "POST", "/v1/join"), "token_revoked")
        self.assertEqual((await self.open_session(token))[1], "token_revoked")
        self.assertEqual(await receive_error(await self.open_view(token)), "token_revoked")

    async def wait_for_listeners(self, node_ids):
        urls = [f"http://{self.cluster.subnet}.{node_id}:{CLIENT_PORT}" for node_id in node_ids]

        async def are_listening():
            return all([(await send_request(url, "GET", "/healthz", ""))[0] == 200 for url in urls])

        await wait_until(are_listening)
