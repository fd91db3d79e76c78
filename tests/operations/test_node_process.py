"""What the service manager learns of a node: a start or a reload that fails is not a success."""

import configparser
import shlex
import signal
import subprocess
import tomllib

from deployment import EXECUTABLE, REPOSITORY, ROUTERS, TIMEOUT_S, DeploymentTest, wait_until


class NodeProcessTest(DeploymentTest):
    def read_config(self, node_id: int) -> dict:
        return tomllib.loads(self.config_files[node_id].read_text())

    def start_router(self, node_id: int) -> bool:
        """Returns whether the router runs."""
        self.start_node(node_id)
        process = self.processes[node_id]
        wait_until("the start", lambda: process.poll() or "started role" in self.read_log(node_id))
        return process.poll() is None

    def run_exec_reload(self, node_id: int) -> subprocess.CompletedProcess:
        unit = configparser.ConfigParser(interpolation=None)
        unit.read(REPOSITORY / "deploy/tickarena@.service")
        line = unit["Service"]["ExecReload"].replace("${MAINPID}", str(self.processes[node_id].pid))
        command = [
            str(EXECUTABLE) if word == "/usr/bin/tickarena" else word for word in shlex.split(line)
        ]
        return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)

    def test_second_router_with_several_threads_cannot_share_the_client_port(self) -> None:
        self.generate_cluster()
        first_id, second_id = ROUTERS[:2]
        addresses = [self.read_config(id)["client"]["listen_address"] for id in ROUTERS]
        self.edit_config(second_id, addresses[1], addresses[0])
        for node_id in first_id, second_id:
            self.edit_config(node_id, "thread_count = 1", "thread_count = 2")
        self.assertTrue(self.start_router(first_id))
        self.assertFalse(self.start_router(second_id))
        self.assertIn("Address already in use", self.read_log(second_id))

    def test_exec_reload_fails_while_a_file_is_invalid(self) -> None:
        self.generate_cluster()
        node_id = ROUTERS[0]
        self.assertTrue(self.start_router(node_id))
        self.signal_nodes([node_id], signal.SIGSTOP)
        self.signal_nodes([node_id], signal.SIGCONT)
        for key, subject in ("tls_private_key_file", "certificates"), (
            "token_key_file",
            "token keys",
        ):
            path = self.config_files[node_id].parent / self.read_config(node_id)["client"][key]
            content = path.read_bytes()
            path.write_text("x")
            result = self.run_exec_reload(node_id)
            self.assertEqual(result.returncode, 1)
            self.assertIn(f"failed to reload its {subject}", result.stderr)
            path.write_bytes(content)
            self.assertEqual(self.run_exec_reload(node_id).returncode, 0)
