"""`tickarena replace-controller`, as docs/operations.md uses it."""

import tempfile
from pathlib import Path

from backup_fixture import BackupClusterTest
from fixture import BINARY
from harness.cluster import Cluster


class ControllerReplacementTest(BackupClusterTest):
    @classmethod
    def setUpClass(cls):
        directory = Path(cls.enterClassContext(tempfile.TemporaryDirectory(dir="/var/tmp")))
        cls.cluster = cls.enterClassContext(Cluster(BINARY, directory, 3, spare_count=2))
        del cls.cluster.simulators[3:]
        cls.cluster.start_nodes(cls.cluster.node_ids)
        cls.admin, cls.url = cls.cluster.api.admin_token, cls.cluster.api.gateway_urls[0]

    async def replace_dead_host(self, node_id, replacement_id):
        """Returns the controller's hosts afterwards."""
        self.cluster.kill_nodes([node_id])
        self.cluster.sequencers.remove(node_id)
        output = await self.check_command("replace-controller", node_id, replacement_id)
        await self.check_command("drain", node_id)
        await self.check_command("remove", node_id)
        await self.check_command("wait")
        return output["controller_node_ids"]

    async def test_dead_hosts_are_replaced_and_outdated_configurations_start(self):
        cluster = self.cluster
        await self.check_command("wait")
        arena_ids = await self.create_arenas(4)
        token = await self.create_account("ada")
        self.assertIn("replace-controller", await self.get_failure("remove", 1))
        self.assertIn("running sequencer", await self.get_failure("replace-controller", 1, 11))
        target = "/v1/nodes/1/replace-controller"
        self.assertEqual(await self.get_error(self.admin, "POST", target, {}), "invalid_argument")

        self.assertEqual(await self.replace_dead_host(1, 4), [2, 3, 4])
        self.assertEqual(await self.replace_dead_host(2, 5), [3, 4, 5])
        await self.call(self.admin, "POST", "/v1/revocations", {"subject": "ada"})

        # Every configuration still lists the hosts 1, 2 and 3.
        cluster.power_off_nodes(cluster.node_ids)
        cluster.start_nodes(cluster.node_ids)
        await self.check_command("wait")
        self.assertEqual(sorted(await self.list_arena_ids()), sorted(arena_ids))
        self.assertEqual(await self.get_error(token, "GET", "/v1/arenas"), "token_revoked")
        cluster.kill_nodes([3])
        await self.check_command("drain", 3, "--no-wait")
