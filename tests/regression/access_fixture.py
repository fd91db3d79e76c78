"""Faults and requests that the tests of access control share."""

import json
import shutil
import signal

from client.http_api import send_request
from fixture import TIMEOUT_S, ClusterTest, wait_until


class AccessTest(ClusterTest):
    async def send_to_gateway(self, gateway_index, token, method, target, body=None):
        """Returns the status and the parsed body."""
        url = self.cluster.api.gateway_urls[gateway_index]
        status, content = await send_request(url, method, target, token, body, TIMEOUT_S)
        return status, json.loads(content or "null")

    async def run_configured_command(self, *arguments):
        path = self.cluster.get_configuration_path(self.cluster.gateways[0])
        exit_code, output = await self.cluster.run_command(*arguments, "--config", path)
        self.assertEqual(exit_code, 0, output)
        return output

    async def wait_for_redundancy(self):
        async def is_redundant():
            return await self.cluster.find_repair_problem() is None

        await wait_until(is_redundant)

    async def list_leader_ids(self):
        partitions = (await self.call(self.admin, "GET", "/v1/cluster"))["partitions"]
        return [partition["leader_node_id"] for partition in partitions]

    async def depose_leader(self, leader_id):
        """Pauses `leader_id`, and returns once all partitions have other leaders."""
        await self.wait_for_redundancy()
        self.cluster.stop_nodes([leader_id])

        async def is_replaced():
            return not {None, leader_id} & set(await self.list_leader_ids())

        await wait_until(is_replaced)

    def resume_alone(self, sequencer_id):
        self.cluster.kill_nodes(set(self.cluster.sequencers) - {sequencer_id})
        self.cluster.signal_nodes([sequencer_id], signal.SIGCONT)

    async def replace_sequencers(self):
        """Starts the sequencers of an empty cluster, while all other nodes keep running."""
        self.cluster.power_off_nodes(self.cluster.sequencers)
        for node_id in self.cluster.sequencers:
            shutil.rmtree(self.cluster.get_data_directory(node_id))

        async def has_no_leader():
            return not any(await self.list_leader_ids())

        await wait_until(has_no_leader)
        self.cluster.start_nodes(self.cluster.sequencers)
        await self.wait_for_redundancy()
