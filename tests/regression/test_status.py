"""`tickarena status` and the API describe what the cluster really has."""

import asyncio
import signal

from backup_fixture import BackupClusterTest
from client import messages
from client.http_api import send_request
from fixture import TIMEOUT_S, wait_until


class StatusTest(BackupClusterTest):
    async def start_arena(self):
        """Returns its path and its replicas, oldest first."""
        await self.start_cluster()
        body = {"name": "a", "scene": {"kind": "pendulums"}}
        arena = f"/v1/arenas/{(await self.call(self.admin, 'POST', '/v1/arenas', body))['id']}"
        await self.call(self.admin, "POST", f"{arena}/settings", {"keeps_running": True})

        async def is_running():
            description = await self.call(self.admin, "GET", arena)
            return len(description["replicas"]) == 3 and description["verified_tick"] > 30

        await wait_until(is_running)
        return arena, (await self.call(self.admin, "GET", arena))["replicas"]

    async def test_drained_gateway_reports_a_ready_cluster(self):
        await self.start_cluster()
        await self.check_command("drain", self.cluster.gateways[0])
        self.assertTrue((await self.check_command("status"))["is_ready"])

    async def test_view_in_an_unknown_partition_is_no_paused_arena(self):
        cluster = self.cluster
        addresses = [f"{cluster.subnet}.{node_id}:7104" for node_id in cluster.routers]
        for node_id, address in zip(cluster.routers, addresses):
            with cluster.get_configuration_path(node_id).open("a") as file:
                file.write(f'[metrics]\nlisten_address = "{address}"\n')
        await self.replace_cluster()
        view = await self.open_view(cluster.sign_token(role="spectator", sub="ada", arena=770020))
        async with asyncio.timeout(TIMEOUT_S):
            while await view.recv() != bytes([messages.STREAM_STATUS, messages.STATE_PAUSED]):
                pass
        # Collects a new load report from every node.
        await self.check_command("wait")
        for address in addresses:
            _, body = await send_request(f"http://{address}", "GET", "/metrics", "")
            self.assertIn("tickarena_paused_arenas 0", str(body))

    async def test_fence_of_a_healthy_replica_is_marked_as_a_tie(self):
        arena, (_, corrupt, stopped) = await self.start_arena()
        self.cluster.kill_nodes([stopped["node_id"]])
        await asyncio.sleep(1)
        self.cluster.signal_nodes([corrupt["node_id"]], signal.SIGUSR1)

        async def get_fences():
            return (await self.call(self.admin, "GET", arena))["fences"]

        await wait_until(get_fences)
        for fence in await get_fences():
            self.assertTrue(fence["is_tie"] or fence["node_id"] == corrupt["node_id"])
