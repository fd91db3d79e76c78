"""`status ID` and `wait` fail on a cluster that has leaders but cannot run arenas."""

import asyncio
import signal
import tempfile
import unittest
from pathlib import Path

from client import messages
from client.http_api import send_request
from fixture import BINARY, TIMEOUT_S, wait_until
from harness.cluster import CLIENT_PORT, Cluster
from small_disks import fill_disks, free_disks, mount_small_disks


class HealthCommandsTest(unittest.IsolatedAsyncioTestCase):
    def setUp(self):
        directory = Path(self.enterContext(tempfile.TemporaryDirectory(dir="/var/tmp")))
        self.cluster = self.enterContext(Cluster(BINARY, directory, 3))

    async def wait_for_output(self, arguments, expected_exit_code, *expected_texts):
        async def has_expected_output():
            exit_code, output = await self.cluster.run_admin_command(*arguments)
            has_texts = all(text in str(output) for text in expected_texts)
            return exit_code == expected_exit_code and has_texts

        await wait_until(has_expected_output)

    async def wait_for_paused_view(self, arena_id: int) -> None:
        cluster = self.cluster
        url = f"ws://{cluster.subnet}.{cluster.routers[0]}:{CLIENT_PORT}/v1/view"
        view = await messages.connect_websocket(url, TIMEOUT_S)
        token = cluster.sign_token(role="spectator", sub="ada", arena=arena_id)
        await view.send(messages.encode_subscribe(0, 0, token))
        async with asyncio.timeout(TIMEOUT_S):
            while await view.recv() != bytes([messages.STREAM_STATUS, messages.STATE_PAUSED]):
                pass
        await view.close()

    async def test_wait_needs_two_simulators_and_a_router(self):
        cluster, arguments = self.cluster, ("wait", "--timeout-s", 3)
        cluster.start_nodes(cluster.sequencers + cluster.gateways)
        await self.wait_for_output(arguments, 1, "simulator_count=0 and router_count=0")
        cluster.start_nodes(cluster.simulators)
        await self.wait_for_output(arguments, 1, "simulator_count=3 and router_count=0")
        cluster.start_nodes(cluster.routers)
        await self.wait_for_output(arguments, 0)

    async def test_status_of_an_arena_fails_while_full_disks_hold_its_ticks(self):
        cluster = self.cluster
        directories = list(map(cluster.get_data_directory, cluster.sequencers))
        mount_small_disks(self, directories)
        cluster.start_nodes(cluster.node_ids)
        await self.wait_for_output(["wait", "--timeout-s", 3], 0)
        arena = await cluster.api.fetch_json("POST", "/v1/arenas", {"name": "a", "scene": {}})
        await self.wait_for_output(["arena", "keep-running", arena["id"]], 0)
        arguments = "status", arena["id"]
        await self.wait_for_output(arguments, 0, "'state': 'live'")
        fill_disks(directories)
        await self.wait_for_output(arguments, 1, "'state': 'paused'", "the disk is full")
        description = await cluster.api.fetch_json("GET", f"/v1/arenas/{arena['id']}")
        self.assertEqual(description["state"], "paused")
        await self.wait_for_paused_view(arena["id"])
        free_disks(directories)
        await self.wait_for_output(arguments, 0, "'state': 'live'")


class ReadinessWithoutControllerTest(unittest.IsolatedAsyncioTestCase):
    def setUp(self):
        directory = Path(self.enterContext(tempfile.TemporaryDirectory(dir="/var/tmp")))
        self.cluster = self.enterContext(Cluster(BINARY, directory, 3, spare_count=2))

    async def wait_for_readiness(self, expected_status, expected_text=""):
        status = body = None

        async def has_expected_readiness():
            nonlocal status, body
            url = self.cluster.api.gateway_urls[0]
            status, body = await send_request(url, "GET", "/readyz", "")
            return status == expected_status and expected_text in str(body)

        try:
            await wait_until(has_expected_readiness)
        except TimeoutError:
            self.fail(f"expected_status={expected_status}, but status={status} and body={body}")

    async def test_gateway_notices_failures_and_returns_of_simulators_and_routers(self):
        cluster = self.cluster
        cluster.start_nodes(cluster.node_ids)
        await self.wait_for_readiness(200)
        for arguments in ["wait"], ["drain", 1], ["drain", 2]:
            exit_code, output = await cluster.run_admin_command(*arguments)
            self.assertEqual(exit_code, 0, output)
        # The last map shows the routers as down and the simulators as alive.
        cluster.kill_nodes(cluster.routers)
        await self.wait_for_readiness(503, "router_count=0")
        cluster.kill_nodes([1, 2] + cluster.gateways)

        async def has_no_controller_leader():
            _, members = await cluster.run_log_command(3, "status")
            return members[0]["leader_id"] is None

        await wait_until(has_no_controller_leader)
        cluster.start_nodes(cluster.gateways + cluster.routers)
        await self.wait_for_readiness(200)
        cluster.kill_nodes(cluster.routers)
        await self.wait_for_readiness(503, "router_count=0")
        cluster.start_nodes(cluster.routers)
        await self.wait_for_readiness(200)
        cluster.signal_nodes(cluster.simulators[1:], signal.SIGSTOP)
        await self.wait_for_readiness(503, "simulator_count=1")
        cluster.signal_nodes(cluster.simulators[1:], signal.SIGCONT)
        await self.wait_for_readiness(200)
