"""Token keys are never sent between nodes, so a node has only those of its files."""

import secrets
import unittest

from deployment import GATEWAYS, ROUTERS, DeploymentTest, wait_until


class TokenKeyDistributionTest(DeploymentTest):
    def setUp(self):
        super().setUp()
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
        self.exit_code = self.run_command("arena", "list").returncode

    @unittest.expectedFailure
    def test_added_gateway_accepts_a_key_that_the_output_directory_lacks(self):
        self.assertEqual(self.exit_code, 0)


class MissedRotationTest(DeploymentTest):
    """Only the first host has the deleted key, and all others have started without it."""

    def setUp(self):
        super().setUp()
        self.generate_cluster()
        current_key = secrets.token_hex(32)
        for node_id in GATEWAYS[1:]:
            self.config_files[node_id].with_name("token.key").write_text(current_key)
        del self.config_files[ROUTERS[0]]
        outdated_config = self.config_files.pop(GATEWAYS[0])
        self.connection_options = ["--config", self.config_files[GATEWAYS[1]]]
        self.start_cluster()
        self.config_files[GATEWAYS[0]] = outdated_config
        self.connection_options = ["--config", outdated_config]
        self.start_node(GATEWAYS[0])
        wait_until("a cluster map", lambda: self.get_metric(GATEWAYS[0], "partitions"))
        wait_until("an accepted or refused token", self.submit_deleted_key)

    def submit_deleted_key(self):
        """Returns whether the gateway has decided on the token."""
        self.result = self.run_command("arena", "list")
        return self.result.returncode == 0 or "shares no key" in self.result.stderr

    @unittest.expectedFailure
    def test_first_gateway_refuses_the_deleted_key(self):
        self.assertIn("shares no key", self.result.stderr)
