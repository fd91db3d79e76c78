"""Host names, failing name servers and mixed address families."""

import os
import signal
from unittest import mock

from deployment import GATEWAYS, DeploymentTest, wait_until
from isolated_network import NameServer, run_in_namespaces, select_name_servers

ADDRESSES_BY_NAME = {"a.test": ["127.0.2.1"], "b.test": ["127.0.2.2"], "c.test": ["127.0.2.3"]}


class AddressTest(DeploymentTest):
    def generate_named_cluster(self, addresses_by_name):
        self.name_servers = [NameServer(f"127.0.53.{n}", addresses_by_name) for n in (1, 2)]
        select_name_servers(self.directory, ["127.0.53.1", "127.0.53.2"], timeout_s=5)
        self.hosts = list(ADDRESSES_BY_NAME)
        self.generate_cluster()
        for node_id in self.config_files:
            self.edit_config(node_id, '"127.0.0.1:', f'"127.0.3.{node_id % 100}:')

    def restart_node(self, node_id):
        self.signal_nodes([node_id], signal.SIGKILL)
        self.processes[node_id].wait()
        self.start_node(node_id)
        wait_until(f"node {node_id}", lambda: self.fetch_from_node(node_id, "/readyz"))

    @run_in_namespaces
    def test_sequencer_rejoins_while_first_name_server_is_silent(self):
        self.generate_named_cluster(ADDRESSES_BY_NAME)
        self.start_cluster()
        self.name_servers[0].addresses_by_name = None
        self.restart_node(2)
        self.assertRegex(self.read_log(2), "no name server has answered for host=[ac].test")
        self.connection_options = ["--config", self.config_files[2]]
        result = self.run_command("log", "status")
        self.assertEqual(result.returncode, 0, result.stderr)

    @run_in_namespaces
    def test_peers_follow_changed_address_and_try_each_address(self):
        # The namespace has no route to the first address of each name.
        addresses = {name: ["2001:db8::1", *rest] for name, rest in ADDRESSES_BY_NAME.items()}
        self.generate_named_cluster(addresses)
        self.start_cluster()
        addresses["b.test"] = ["::1", "127.0.2.2", "127.0.2.9"]
        port = self.config_files[2].read_text().split('"b.test:')[1].split('"')[0]
        self.edit_config(2, 'peer_listen_address = ""', f'peer_listen_address = "127.0.2.9:{port}"')
        self.restart_node(2)

    @run_in_namespaces
    def test_cluster_mixes_ipv4_and_ipv6_hosts(self):
        self.hosts[1] = "::1"
        self.generate_cluster()
        self.start_cluster()
        self.assert_class_passes(self.start_class(duration_s=2))

    @run_in_namespaces
    def test_unknown_host_is_named(self):
        self.generate_named_cluster({"a.test": ["127.0.2.1"]})
        self.start_node(GATEWAYS[0])
        for cause in ("cannot resolve host=b.test", "127.0.2.1: Connection refused"):
            wait_until(cause, lambda: cause in self.read_log(GATEWAYS[0]))
        self.connection_options = ["--url", "https://c.test", "--token", "unused"]
        self.assertIn("cannot resolve host=c.test", self.run_command("arena", "list").stderr)

    def test_command_trusts_ssl_cert_file(self):
        self.generate_cluster()
        self.start_cluster()
        token = self.get_client_options()[-1]
        self.connection_options = ["--url", self.client_url, "--token", token]
        self.assertIn("certificate verify failed", self.run_command("arena", "list").stderr)
        with mock.patch.dict(os.environ, SSL_CERT_FILE=str(self.node_certificate)):
            self.assertEqual(self.run_command("arena", "list").returncode, 0)
