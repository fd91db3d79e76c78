"""`tickarena init --add` after the documented changes to a cluster's files."""

import secrets
import shutil
import signal
import subprocess
import tomllib

from deployment import EXECUTABLE, GATEWAYS, ROUTERS, DeploymentTest, wait_until


class AddedNodeTest(DeploymentTest):
    def setUp(self):
        super().setUp()
        self.generate_cluster()
        self.new_host = f"{self.subnet}.4"

    def get_addition_error(self, *options):
        command = [EXECUTABLE, "init", "--add", "--output-directory", self.output_directory]
        return subprocess.run(
            [*command, *options, self.new_host], capture_output=True, text=True
        ).stderr

    def test_wildcard_listeners_are_copied(self):
        for node_id, host in zip(GATEWAYS, self.hosts):
            self.edit_config(node_id, f'"{host}:8443"', '"0.0.0.0:8443"')
            self.edit_config(node_id, 'public_url = ""', f'public_url = "https://{host}:8443"')
        self.add_nodes(self.new_host)
        self.assertIn(f"https://{self.new_host}:8443", self.config_files[304].read_text())

    def test_id_of_a_node_that_the_output_directory_lacks_is_skipped(self):
        outdated_directory = shutil.copytree(self.output_directory, self.directory / "kept")
        self.add_nodes("--sequencers", self.new_host)
        self.start_cluster()
        self.output_directory = outdated_directory
        running_ids = set(self.config_files)
        self.add_nodes("--sequencers", f"{self.subnet}.5")
        self.assertEqual(self.config_files.keys() - running_ids, {5})

    def test_controllers_come_from_the_running_cluster(self):
        self.add_nodes("--sequencers", self.new_host)
        self.start_cluster()
        self.run_command("wait").check_returncode()
        self.run_command("replace-controller", 3, 4).check_returncode()
        self.add_nodes("--gateways", self.new_host)
        controllers = tomllib.loads(self.config_files[304].read_text())["cluster"]["controllers"]
        self.assertEqual([controller["id"] for controller in controllers], [1, 2, 4])
        subprocess.check_output([EXECUTABLE, "node", "--check", "--config", self.config_files[304]])

    def start_cluster_and_remove_added_gateway(self):
        self.add_nodes("--gateways", self.new_host)
        self.start_cluster()
        self.run_command("drain", 304).check_returncode()
        self.signal_nodes([304], signal.SIGTERM)
        self.processes[304].wait()
        wait_until("the removal", lambda: self.run_command("remove", 304).returncode == 0)

    def test_outdated_ca_of_a_removed_host_is_ignored_until_the_host_is_added_again(self):
        self.start_cluster_and_remove_added_gateway()
        other_directory = self.directory / "other"
        command = [EXECUTABLE, "init", "--metrics-trusted-network", "--output-directory"]
        subprocess.check_output([*command, other_directory, *self.hosts])
        shutil.copy(other_directory / "ca.crt", self.output_directory / "hosts" / self.new_host)
        self.add_nodes("--gateways", f"{self.subnet}.5")
        error = self.get_addition_error("--simulators")
        self.assertIn(f"{self.new_host}/ca.crt lacks the certificate", error)

    def test_lists_omit_a_removed_node_but_not_one_that_has_yet_to_start(self):
        self.start_cluster_and_remove_added_gateway()
        self.add_nodes("--gateways", f"{self.subnet}.5")
        self.add_nodes("--gateways", f"{self.subnet}.6")
        targets = (self.output_directory / "prometheus-targets.json").read_text()
        listed_numbers = [number for number in range(1, 7) if f"{self.subnet}.{number}:" in targets]
        self.assertEqual(listed_numbers, [1, 2, 3, 5, 6])

    def install_sign_in_key(self):
        """Returns the PEM text."""
        command = ["openssl", "pkey", "-pubout", "-in", self.output_directory / "ca.key"]
        public_key = subprocess.check_output(command, text=True)
        for node_id in GATEWAYS:
            self.edit_config(
                node_id, 'token_public_key_file = ""', 'token_public_key_file = "sign_in.pem"'
            )
            self.config_files[node_id].with_name("sign_in.pem").write_text(public_key)
        return public_key

    def check_added_sign_in_key(self, expected_key):
        self.add_nodes("--gateways", self.new_host)
        config_file = self.config_files[304]
        self.assertIn('token_public_key_file = "sign_in.pem"', config_file.read_text())
        self.assertEqual(config_file.with_name("sign_in.pem").read_text(), expected_key)
        subprocess.check_output([EXECUTABLE, "node", "--check", "--config", config_file])

    def test_sign_in_keys_come_from_the_output_directory(self):
        self.check_added_sign_in_key(self.install_sign_in_key())

    def test_sign_in_keys_come_from_a_running_gateway(self):
        self.output_directory = shutil.copytree(self.output_directory, self.directory / "kept")
        public_key = self.install_sign_in_key()
        self.start_node(GATEWAYS[0])
        wait_until("the gateway", lambda: self.fetch_from_node(GATEWAYS[0], "/healthz"))
        self.check_added_sign_in_key(public_key)

    def test_sign_in_file_that_the_gateway_has_not_loaded_is_not_copied(self):
        self.output_directory = shutil.copytree(self.output_directory, self.directory / "kept")
        public_key = self.install_sign_in_key()
        self.start_node(GATEWAYS[0])
        wait_until("the gateway", lambda: self.fetch_from_node(GATEWAYS[0], "/healthz"))
        sign_in_file = self.config_files[GATEWAYS[0]].with_name("sign_in.pem")
        shutil.copyfile(self.output_directory / "ca.key", sign_in_file)
        self.check_added_sign_in_key(public_key)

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
        self.add_nodes(self.new_host)
        for path in self.config_files.values():
            subprocess.check_output([EXECUTABLE, "node", "--check", "--config", path])

    def test_added_gateway_refuses_a_deleted_token_key(self):
        self.add_nodes("--gateways", self.new_host)
        added_config = self.config_files.pop(304)
        current_key = secrets.token_hex(32)
        for node_id in GATEWAYS:
            self.config_files[node_id].with_name("token.key").write_text(current_key)
        self.start_cluster()
        self.config_files[304] = added_config
        self.connection_options = ["--config", added_config]
        self.start_node(304)

        def is_refused():
            result = self.run_command("arena", "list")
            self.assertNotEqual(result.returncode, 0)
            return "not enabled" in result.stderr

        wait_until("the refusal", is_refused)
        added_config.with_name("token.key").write_text(current_key)
        self.signal_nodes([304], signal.SIGHUP)
        wait_until("the reload", lambda: self.run_command("arena", "list").returncode == 0)


class RenewedCertificateTest(DeploymentTest):
    def test_proxy_keeps_trusting_renewed_certificates(self):
        self.generate_cluster("--proxy-address", f"{self.subnet}.9")
        self.output_directory = shutil.copytree(self.output_directory, self.directory / "kept")
        bundle_file = self.output_directory / "proxy/tickarena-nodes.crt"
        # Any other certificates serve as the successors.
        installed_path, appended_path = (self.config_files[node_id] for node_id in ROUTERS[:2])
        for suffix in ".crt", ".key":
            shutil.copy(
                installed_path.with_suffix(suffix), self.node_certificate.with_suffix(suffix)
            )
        with self.node_certificate.open("a") as file:
            file.write(installed_path.with_suffix(".key").read_text())
        with bundle_file.open("a") as file:
            file.write(appended_path.with_suffix(".crt").read_text())
        self.start_node(GATEWAYS[0])
        wait_until("the gateway", lambda: self.fetch_from_node(GATEWAYS[0], "/healthz"))
        self.add_nodes("--simulators", f"{self.subnet}.4")
        self.assertNotIn("PRIVATE KEY", bundle_file.read_text())
        for path in installed_path, appended_path:
            self.assertIn(path.with_suffix(".crt").read_text(), bundle_file.read_text())
