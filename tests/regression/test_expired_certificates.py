"""Open links outlast their certificates, but a restarted node cannot rejoin."""

import datetime
import signal
import subprocess
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from deployment import ROUTERS, SEQUENCERS, DeploymentTest, wait_until


class ExpiredCertificateTest(DeploymentTest):
    def create_root_certificate(self) -> bytes:
        return subprocess.check_output(
            ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256"]
            + ["-noenc", "-keyout", self.output_directory / "root.key", "-subj", "/CN=root"],
            stderr=subprocess.DEVNULL,
        )

    def reissue_certificate(
        self, path: Path, lifetime_s: int, root: bytes = b"", start_s: int = -86_400
    ) -> bytes:
        """The cluster's CA signs, or else `root`, a result of create_root_certificate()."""
        original = x509.load_pem_x509_certificate(path.read_bytes())
        now = datetime.datetime.utcnow()
        builder = x509.CertificateBuilder(
            x509.load_pem_x509_certificate(root).subject if root else original.issuer,
            original.subject,
            original.public_key(),
            original.serial_number,
            now + datetime.timedelta(seconds=start_s),
            now + datetime.timedelta(seconds=lifetime_s),
            [
                extension
                for extension in original.extensions
                if not (root and isinstance(extension.value, x509.AuthorityKeyIdentifier))
            ],
        )
        key_text = (self.output_directory / ("root.key" if root else "ca.key")).read_bytes()
        key = serialization.load_pem_private_key(key_text, None)
        return builder.sign(key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM)

    def reload_file(self, path: Path, content: bytes, node_id: int = SEQUENCERS[0]) -> None:
        line = "reloaded the certificates"
        line_count = self.read_log(node_id).count(line)
        path.write_bytes(content)
        self.signal_nodes([node_id], signal.SIGHUP)
        wait_until("the reload", lambda: self.read_log(node_id).count(line) > line_count)

    def test_wait_fails_from_the_expiry_until_the_renewal(self) -> None:
        self.generate_cluster()
        self.start_cluster()
        config_file = self.config_files[SEQUENCERS[0]]
        ca_file = config_file.with_name("ca.crt")
        for key, path in [
            ("node.tls_certificate_file", config_file.with_suffix(".crt")),
            ("cluster.ca_file", ca_file),
        ]:
            valid_content, problem = path.read_bytes(), f"{key} has expired"
            self.reload_file(path, self.reissue_certificate(path, 8))
            wait_until(problem, lambda text=problem: text in self.run_command("status").stdout)
            self.assertIn(problem, self.run_command("wait", "--timeout-s", 1).stderr)
            self.reload_file(path, valid_content)
            self.run_command("wait").check_returncode()
        self.reload_file(ca_file, ca_file.read_bytes() + self.reissue_certificate(ca_file, -60))
        self.run_command("wait").check_returncode()

    def test_expired_copy_of_the_ca_after_a_valid_certificate_is_ignored(self) -> None:
        self.generate_cluster()
        self.start_cluster()
        config_file = self.config_files[SEQUENCERS[0]]
        path = config_file.with_suffix(".crt")
        expired_ca = self.reissue_certificate(config_file.with_name("ca.crt"), -60)
        self.reload_file(path, path.read_bytes() + expired_ca)
        self.run_command("wait", "--timeout-s", 20).check_returncode()

    def test_expired_issuer_beside_an_unused_successor_is_reported(self) -> None:
        self.generate_cluster()
        self.start_cluster()
        ca_file = self.config_files[SEQUENCERS[0]].with_name("ca.crt")
        successor = self.create_root_certificate()
        self.reload_file(ca_file, self.reissue_certificate(ca_file, 8) + successor)
        problem = "cluster.ca_file has expired"
        wait_until(problem, lambda: problem in self.run_command("status").stdout)
        self.assertIn(problem, self.run_command("wait", "--timeout-s", 1).stderr)

    def test_expired_intermediate_is_reported(self) -> None:
        self.generate_cluster()
        self.start_cluster()
        path = self.config_files[SEQUENCERS[0]].with_suffix(".crt")
        ca_file = path.with_name("ca.crt")
        # A new root signs the cluster's CA, and is the only one that the node trusts.
        root = self.create_root_certificate()
        intermediate = self.reissue_certificate(ca_file, 8, root)
        ca_file.write_bytes(root)
        self.reload_file(path, path.read_bytes() + intermediate)
        problem = "node.tls_certificate_file has expired"
        wait_until(problem, lambda: problem in self.run_command("status").stdout)

    def test_issuer_that_expires_beside_its_renewal_is_ignored(self) -> None:
        self.generate_cluster()
        self.start_cluster()
        ca_file = self.config_files[SEQUENCERS[0]].with_name("ca.crt")
        expiring_ca = self.reissue_certificate(ca_file, 3)
        self.reload_file(ca_file, expiring_ca + ca_file.read_bytes())
        expiry = x509.load_pem_x509_certificate(expiring_ca).not_valid_after
        wait_until("the expiry", lambda: datetime.datetime.utcnow() > expiry)
        self.run_command("wait", "--timeout-s", 20).check_returncode()

    def test_renewal_that_starts_after_a_gap_ends_the_problem(self) -> None:
        self.generate_cluster()
        self.start_cluster()
        ca_file = self.config_files[SEQUENCERS[0]].with_name("ca.crt")
        expiring_ca = self.reissue_certificate(ca_file, 12)
        renewal = self.reissue_certificate(ca_file, 3600, start_s=18)
        self.reload_file(ca_file, expiring_ca + renewal)
        start = x509.load_pem_x509_certificate(renewal).not_valid_before
        wait_until("the renewal", lambda: datetime.datetime.utcnow() > start)
        self.run_command("wait", "--timeout-s", 20).check_returncode()
        self.assertNotIn("has expired", self.run_command("wait", "--timeout-s", 5).stderr)

    def test_gap_and_expiry_of_the_renewal_are_reported(self) -> None:
        self.generate_cluster()
        self.start_cluster()
        ca_file = self.config_files[SEQUENCERS[0]].with_name("ca.crt")
        renewal = self.reissue_certificate(ca_file, 28, start_s=18)
        self.reload_file(ca_file, self.reissue_certificate(ca_file, 8) + renewal)
        problem = "cluster.ca_file has expired"
        wait_until("the gap", lambda: problem in self.run_command("status").stdout)
        self.run_command("wait", "--timeout-s", 20).check_returncode()
        start = x509.load_pem_x509_certificate(renewal).not_valid_before
        self.assertGreaterEqual(datetime.datetime.utcnow(), start)
        wait_until("the renewal's expiry", lambda: problem in self.run_command("status").stdout)

    def test_expiry_of_the_node_certificate_after_a_gap_names_its_file(self) -> None:
        self.generate_cluster()
        self.start_cluster()
        path = self.config_files[SEQUENCERS[0]].with_suffix(".crt")
        ca_file = path.with_name("ca.crt")
        renewal = self.reissue_certificate(ca_file, 3600, start_s=10)
        path.write_bytes(self.reissue_certificate(path, 12))
        self.reload_file(ca_file, self.reissue_certificate(ca_file, 8) + renewal)
        problem = "node.tls_certificate_file has expired"
        wait_until(problem, lambda: problem in self.run_command("status").stdout)

    def test_router_with_an_expired_certificate_gets_viewers(self) -> None:
        self.generate_cluster()
        source_id, target_id, unused_id = ROUTERS
        del self.config_files[unused_id]
        self.start_cluster()
        path = self.config_files[target_id].with_suffix(".crt")
        self.reload_file(path, self.reissue_certificate(path, 8), target_id)
        self.run_command("drain", target_id).check_returncode()
        self.start_class(duration_s=600)
        wait_until("viewers", lambda: self.get_metric(source_id, "viewers") == 66)
        self.run_command("drain", target_id, "--undo").check_returncode()
        wait_until("the expiry", lambda: "has expired" in self.run_command("status").stdout)
        self.run_command("drain", source_id).check_returncode()
        wait_until("the handover", lambda: self.get_metric(target_id, "viewers") == 66)
