"""The command line's cluster selection, standard streams and token key file."""

import os
import signal
import subprocess
from pathlib import Path

import jwt
from deployment import EXECUTABLE, GATEWAYS, SEQUENCERS, DeploymentTest, wait_until

TOKEN_COMMAND = ["token", "--role", "admin", "--subject", "test"]


class CommandLineTest(DeploymentTest):
    def setUp(self):
        super().setUp()
        self.generate_cluster()
        self.key_file = self.config_files[GATEWAYS[0]].with_name("token.key")
        self.key = self.key_file.read_text().strip()

    def assert_signed_with_key(self, result):
        self.assertEqual(result.returncode, 0, result.stderr)
        options = {"verify_aud": False, "verify_iat": False}
        claims = jwt.decode(result.stdout.strip(), self.key, ["HS256"], options)
        self.assertEqual(claims["sub"], "test")

    def test_explicit_cluster_overrides_the_environment(self):
        self.start_cluster()
        os.environ.update(TICKARENA_URL=f"http://{self.hosts[0]}:1", TICKARENA_TOKEN="other")
        result = self.run_command("arena", "list")
        self.assertEqual(result.returncode, 0, result.stderr)

        del os.environ["TICKARENA_URL"]
        self.run_command("arena", "list").check_returncode()

    def test_conflicting_or_empty_cluster_options_are_refused(self):
        self.assertEqual(self.run_command(*TOKEN_COMMAND, "--data-directory", "a").returncode, 2)
        self.connection_options = ["--config", ""]
        self.assertEqual(self.run_command(*TOKEN_COMMAND).returncode, 2)

    def test_unwritable_output_fails_the_command(self):
        check_arguments = ["node", "--check", "--config", self.config_files[GATEWAYS[0]]]
        for arguments in check_arguments, ["--version"]:
            with open("/dev/full", "w") as output:
                command = [EXECUTABLE, *arguments]
                result = subprocess.run(command, stdout=output, stderr=subprocess.PIPE, text=True)
            self.assertEqual(result.returncode, 1, arguments)
            self.assertIn("No space left on device", result.stderr)

    def test_closed_standard_streams_are_not_reused_for_files(self):
        node_id = SEQUENCERS[0]
        self.start_node(node_id, prefix=["sh", "-c", 'exec "$@" <&- >&- 2>&-', "sh"])
        wait_until("the metrics", lambda: self.fetch_from_node(node_id, "/metrics"))
        directory = Path(f"/proc/{self.processes[node_id].pid}/fd")
        self.assertEqual([os.readlink(directory / name) for name in "012"], ["/dev/null"] * 3)

    def test_comments_and_a_byte_order_mark_are_no_token_keys(self):
        for prefix in "# Replace this key at the end of each term\n", "#new\r\n", "\ufeff":
            self.key_file.write_text(f"{prefix}{self.key}\n")
            self.assert_signed_with_key(self.run_command(*TOKEN_COMMAND))

    def test_token_that_was_signed_with_a_byte_order_mark_stays_valid(self):
        self.key_file.write_text(f"\ufeff{self.key}\n")
        self.start_cluster()
        token = self.run_command(*TOKEN_COMMAND).stdout.strip()
        claims = jwt.decode(token, options={"verify_signature": False})
        token = jwt.encode(claims, f"\ufeff{self.key}")
        self.run_command("arena", "list", "--token", token).check_returncode()

    def test_ambiguous_token_key_lines_are_refused(self):
        for line in "#" * 40, f"#{self.key}", f"{self.key} # current":
            self.key_file.write_text(f"{line}\n{self.key}\n")
            result = self.run_command(*TOKEN_COMMAND)
            self.assertIn("could be a key or a comment", result.stderr)
            self.assertNotIn(self.key, result.stderr)

    def test_up_ends_its_token_key_with_a_line_end(self):
        key_file = self.directory / "local/token.key"
        key_file.parent.mkdir()
        key_file.write_text(self.key)
        process = self.start_local_cluster(key_file.parent)
        process.send_signal(signal.SIGINT)
        process.wait()
        self.assertEqual(key_file.read_text(), f"{self.key}\n")
