"""A key change while nodes that could still accept the key are out of the controller's reach."""

import signal

from deployment import GATEWAYS, SEQUENCERS, DeploymentTest


class UnconfirmedKeyChangeTest(DeploymentTest):
    def test_deletion_succeeds_only_once_a_majority_of_each_partition_has_it(self) -> None:
        self.generate_cluster()
        self.add_nodes("--sequencers", ",".join(f"{self.subnet}.{number}" for number in (4, 5, 6)))
        self.start_cluster()
        for node_id in SEQUENCERS:
            self.run_command("drain", node_id).check_returncode()
        key = self.config_files[GATEWAYS[0]].with_name("token.key").read_text().strip()
        self.signal_nodes([4, 5, GATEWAYS[1]], signal.SIGSTOP)
        result = self.change_key("delete", key)
        self.assertNotEqual(result.returncode, 0)
        self.assertIn("not confirmed by the members [4, 5]", result.stderr)
        self.signal_nodes([4], signal.SIGCONT)
        self.change_key("delete", key).check_returncode()
