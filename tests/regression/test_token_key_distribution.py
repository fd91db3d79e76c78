"""Token keys are never sent between nodes, so an added node has only those of its files."""

import secrets
import unittest

from deployment import GATEWAYS, DeploymentTest, wait_until


class TokenKeyDistributionTest(DeploymentTest):
    @unittest.expectedFailure
    def test_added_gateway_accepts_a_key_that_the_output_directory_lacks(self):
        self.generate_cluster()
        self.add_nodes("--gateways", f"{self.subnet}.4")
        added_config = self.config_files.pop(304)
        current_key = secrets.token_hex(32)
        for node_id in GATEWAYS:
            self.config_files[node_id].with_name("token.key").write_text(current_key)
        self.start_cluster()
        token = self.get_client_options()[-1]
        self.config_files[304] = added_config
        self.connection_options = ["--config", added_config, "--token", token]
        self.start_node(304)
        wait_until("a cluster map", lambda: self.get_metric(304, "partitions"))
        self.assertEqual(self.run_command("arena", "list").returncode, 0)
