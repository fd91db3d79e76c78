"""What a node logs, and that it does not depend on its log being read."""

import fcntl
import json
import os
import signal
import subprocess

from deployment import GATEWAYS, SIMULATORS, TIMEOUT_S, DeploymentTest, wait_until


class LoggingTest(DeploymentTest):
    def test_cluster_serves_class_while_standard_error_is_blocked(self) -> None:
        reader, writer = os.pipe()
        self.addCleanup(os.close, reader)
        self.addCleanup(os.close, writer)
        os.write(writer, bytes(fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)))
        self.generate_cluster()
        self.start_cluster(output=writer)
        self.assert_class_passes(self.start_class(duration_s=3))
        self.signal_nodes(SIMULATORS[:1], signal.SIGTERM)
        self.assertEqual(self.processes[SIMULATORS[0]].wait(TIMEOUT_S), 0)

    def test_command_logs_to_standard_error(self) -> None:
        self.generate_cluster()
        self.start_node(GATEWAYS[0])
        wait_until("the start", lambda: self.read_log(GATEWAYS[0]).count("started role=gateway"))
        self.connection_options = ["--url", self.client_url, "--token", "unused"]
        result = self.run_command("arena", "list", "--json")
        self.assertEqual(result.stdout, "")
        self.assertIn("certificate verify failed", result.stderr)
        self.assertIn("error", json.loads(result.stderr.splitlines()[-1]))

    def test_node_reports_limits_at_start(self) -> None:
        self.generate_cluster()
        self.edit_config(201, "thread_count = 1", "thread_count = 2")
        subprocess.run(
            ["openssl", "req", "-x509", "-subj", "/CN=expiring", "-days", "3"]
            + ["-key", self.node_certificate.with_suffix(".key"), "-out", self.node_certificate],
            check=True,
        )
        cpu = str(min(os.sched_getaffinity(0)))
        self.start_node(201, prefix=["prlimit", "--nofile=512", "taskset", "--cpu-list", cpu])
        wait_until("the start", lambda: self.read_log(201).count("started role=router"))
        records = [json.loads(line) for line in self.read_log(201).splitlines()]
        warnings = " ".join(row["message"] for row in records if row["level"] == "warning")
        self.assertIn("open_file_limit=512 ", warnings)
        self.assertIn("node.thread_count=2 exceeds core_count=1", warnings)
        self.assertRegex(warnings, "client.tls_certificate_file has remaining_day_count=[23];")
        self.assertEqual(self.fetch_from_node(201, "/healthz"), "ok\n")
        with self.assertRaisesRegex(OSError, "503"):
            self.fetch_from_node(201, "/readyz")
