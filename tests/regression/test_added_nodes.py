"""`tickarena init --add` after the documented changes to a cluster's files."""

import secrets
import shutil
import subprocess

from deployment import EXECUTABLE, GATEWAYS, DeploymentTest


class AddedNodeTest(DeploymentTest):
    def setUp(self):
        super().setUp()
        self.generate_cluster()
        self.new_host = f"{self.subnet}.4"

    def get_addition_error(self):
        command = [EXECUTABLE, "init", "--add", "--output-directory", self.output_directory]
        return subprocess.run([*command, self.new_host], capture_output=True, text=True).stderr

    def test_wildcard_listeners_are_copied(self):
        for node_id, host in zip(GATEWAYS, self.hosts):
            self.edit_config(node_id, f'"{host}:8443"', '"0.0.0.0:8443"')
            self.edit_config(node_id, 'public_url = ""', f'public_url = "https://{host}:8443"')
        self.add_nodes(self.new_host)
        self.assertIn(f"https://{self.new_host}:8443", self.config_files[304].read_text())

    def test_partly_replaced_token_key_is_refused(self):
        self.config_files[GATEWAYS[0]].with_name("token.key").write_text(secrets.token_hex(32))
        self.assertIn("token.key differs", self.get_addition_error())

    def test_replaced_authority_is_refused(self):
        new_directory = self.directory / "new_academy"
        subprocess.check_output(
            [EXECUTABLE, "init", "--output-directory", new_directory, *self.hosts]
        )
        for path in self.output_directory.glob("hosts/*/ca.crt"):
            shutil.copy(new_directory / "ca.crt", path)
        self.assertIn("put the current ca.crt and ca.key", self.get_addition_error())
        for name in "ca.crt", "ca.key":
            shutil.copy(new_directory / name, self.output_directory)
        self.assertEqual(self.get_addition_error(), "")
