"""A certificate file with only the leaf, such as certbot's cert.pem, fails in most clients."""

import subprocess

from deployment import EXECUTABLE, GATEWAYS, DeploymentTest, wait_until

ISSUER_URL = "authorityInfoAccess=caIssuers;URI:http://ca.test/intermediate.der"
PUBLIC_POLICY = "certificatePolicies=2.23.140.1.2.1"
PROBLEM = "lacks the certificate of its issuer"


class MissingIntermediateTest(DeploymentTest):
    def setUp(self) -> None:
        super().setUp()
        self.generate_cluster()
        self.certificate_file = self.config_files[GATEWAYS[0]].with_name("tls.crt")
        self.issue_certificate("root")
        self.intermediate = self.issue_certificate("intermediate", "root")

    def issue_certificate(self, name: str, issuer: str = "", *extensions: str) -> bytes:
        """The certificate of the name `leaf` is for the gateway's key and address."""
        path = self.directory / f"{name}.crt"
        command = ["openssl", "req", "-x509", "-subj", f"/CN={name}", "-out", str(path)]
        if name == "leaf":
            command += ["-key", str(self.certificate_file.with_suffix(".key"))]
            extensions += (f"subjectAltName=IP:{self.hosts[0]}", "basicConstraints=CA:FALSE")
        else:
            command += ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-noenc"]
            command += ["-keyout", str(path.with_suffix(".key"))]
        if issuer:
            command += ["-CA", str(self.directory / f"{issuer}.crt")]
            command += ["-CAkey", str(self.directory / f"{issuer}.key")]
        for extension in extensions:
            command += ["-addext", extension]
        subprocess.run(command, check=True, capture_output=True)
        return path.read_bytes()

    def reload_gateway(self) -> int:
        command = [str(EXECUTABLE), "reload", str(self.processes[GATEWAYS[0]].pid)]
        return subprocess.run(command, capture_output=True).returncode

    def test_leaf_of_a_public_ca_is_refused_but_a_node_still_starts(self) -> None:
        leaf = self.issue_certificate("leaf", "intermediate", ISSUER_URL, PUBLIC_POLICY)
        self.certificate_file.write_bytes(leaf)
        check = self.run_command("node", "--check")
        self.assertNotEqual(check.returncode, 0)
        self.assertIn(PROBLEM, check.stderr)
        self.start_node(GATEWAYS[0])
        wait_until("the start", lambda: "started role" in self.read_log(GATEWAYS[0]))
        self.assertIn(PROBLEM, self.read_log(GATEWAYS[0]))
        self.assertNotEqual(self.reload_gateway(), 0)

        self.certificate_file.write_bytes(leaf + self.intermediate)
        self.assertEqual(self.run_command("node", "--check").stderr, "")
        self.assertEqual(self.reload_gateway(), 0)

    def test_leaf_that_a_private_root_may_have_issued_is_reported(self) -> None:
        self.start_cluster()
        leaf = self.issue_certificate(
            "leaf", "intermediate", ISSUER_URL, "certificatePolicies=1.2.3"
        )
        self.certificate_file.write_bytes(leaf)
        check = self.run_command("node", "--check")
        self.assertEqual(check.returncode, 0)
        self.assertIn(PROBLEM, check.stderr)
        self.assertEqual(self.reload_gateway(), 0)
        warning = f"Warning: node_id={GATEWAYS[0]}: client.tls_certificate_file {PROBLEM}"
        wait_until("the warning", lambda: warning in self.run_command("status").stdout)

        self.certificate_file.write_bytes(leaf + self.intermediate)
        self.assertEqual(self.reload_gateway(), 0)
        wait_until("no warning", lambda: PROBLEM not in self.run_command("status").stdout)
        self.run_command("wait").check_returncode()
