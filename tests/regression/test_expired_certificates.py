"""Open links outlast their certificates, but a restarted node cannot rejoin."""

import datetime
import signal
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from deployment import SEQUENCERS, DeploymentTest, wait_until


class ExpiredCertificateTest(DeploymentTest):
    def reissue_certificate(self, path: Path, lifetime_s: int) -> bytes:
        original = x509.load_pem_x509_certificate(path.read_bytes())
        now = datetime.datetime.utcnow()
        builder = x509.CertificateBuilder(
            original.issuer,
            original.subject,
            original.public_key(),
            original.serial_number,
            now - datetime.timedelta(days=1),
            now + datetime.timedelta(seconds=lifetime_s),
            list(original.extensions),
        )
        key_text = (self.output_directory / "ca.key").read_bytes()
        key = serialization.load_pem_private_key(key_text, None)
        return builder.sign(key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM)

    def reload_file(self, path: Path, content: bytes) -> None:
        node_id, line = SEQUENCERS[0], "reloaded the certificates"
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
