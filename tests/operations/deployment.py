"""A cluster that `tickarena init` generated for three loopback hosts."""

import json
import os
import secrets
import shutil
import signal
import subprocess
import tempfile
import time
import tomllib
import unittest
import urllib.error
import urllib.request
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, TypeVar

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY_DIRECTORY = REPOSITORY / "build/release/bin"
EXECUTABLE = os.environ.get("TICKARENA", BINARY_DIRECTORY / "tickarena")
BENCHMARK = BINARY_DIRECTORY / "tickarena-bench"
# Generous, because the tests also run on two loaded cores.
TIMEOUT_S = 90
SEQUENCERS, SIMULATORS = [1, 2, 3], [101, 102, 103]
ROUTERS, GATEWAYS = [201, 202, 203], [301, 302, 303]
Value = TypeVar("Value")


def wait_until(description: str, get_value: Callable[[], Value]) -> Value:
    """Returns the first truthy value. A refused connection counts as a falsy one."""
    deadline = time.monotonic() + TIMEOUT_S
    while time.monotonic() < deadline:
        try:
            if value := get_value():
                return value
        except (urllib.error.URLError, ConnectionError):
            pass
        time.sleep(0.1)
    raise TimeoutError(f"timeout while waiting for {description}")


def fetch_text(url: str) -> str:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(url, timeout=TIMEOUT_S) as response:
        return response.read().decode()


class DeploymentTest(unittest.TestCase):
    """Each test has its own loopback addresses, so fixed ports do not collide."""

    def setUp(self) -> None:
        self.directory = Path(tempfile.mkdtemp(prefix="tickarena-operations-"))
        self.addCleanup(shutil.rmtree, self.directory)
        self.runtime_directory = Path(tempfile.mkdtemp(prefix="tickarena-", dir="/dev/shm"))
        self.addCleanup(shutil.rmtree, self.runtime_directory)
        self.subnet = f"127.{200 + secrets.randbelow(50)}.{secrets.randbelow(256)}"
        self.hosts = [f"{self.subnet}.{number}" for number in (1, 2, 3)]
        self.output_directory = self.directory / "academy"
        self.processes: dict[int, subprocess.Popen] = {}
        self.connection_options: list[Any] = []

    def generate_cluster(self, *options: str) -> None:
        output = subprocess.check_output(
            [EXECUTABLE, "init", "--json", "--output-directory", self.output_directory]
            + ["--state-directory", self.directory / "state", *options, *self.hosts]
        )
        self.config_files = {node["id"]: Path(node["config_file"]) for node in json.loads(output)}
        self.connection_options += ["--config", self.config_files[GATEWAYS[0]]]
        self.node_certificate = self.config_files[GATEWAYS[0]].with_name("tls.crt")
        self.client_url, self.client_ca_file = (
            f"https://{self.hosts[0]}:8443",
            self.node_certificate,
        )
        for node_id in SIMULATORS + ROUTERS:
            self.edit_config(node_id, "thread_count = 0", "thread_count = 1")

    def add_nodes(self, *options: str) -> None:
        command = [EXECUTABLE, "init", "--add", "--output-directory", self.output_directory]
        for node in json.loads(subprocess.check_output([*command, "--json", *options])):
            self.config_files[node["id"]] = Path(node["config_file"])

    def edit_config(self, node_id: int, old_text: str, new_text: str) -> None:
        text = self.config_files[node_id].read_text()
        self.assertIn(old_text, text)
        self.config_files[node_id].write_text(text.replace(old_text, new_text))

    def start_process(self, name: str, command: Sequence[Any], output: int | None = None):
        """The process ends with the test. Without `output` it writes to `name`.log."""
        with open(self.directory / f"{name}.log", "ab") as log_file:
            process = subprocess.Popen(
                ["setpriv", "--pdeathsig", "KILL", *command],
                stdout=output or log_file,
                stderr=subprocess.STDOUT,
                env={**os.environ, "RUNTIME_DIRECTORY": str(self.runtime_directory)},
            )
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)
        return process

    def start_local_cluster(self, data_directory: Path) -> subprocess.Popen:
        """Runs `tickarena up`, and directs run_command() to it once it is ready."""
        self.connection_options = ["--data-directory", data_directory]
        command = [EXECUTABLE, "up", "--json", "--port=0", *self.connection_options]
        process = self.start_process("up", command, subprocess.PIPE)
        self.addCleanup(process.communicate)
        self.addCleanup(process.send_signal, signal.SIGINT)
        summary = next(line for line in process.stdout if line.startswith(b"{"))
        self.assertIn("url", json.loads(summary))
        return process

    def read_log(self, name: object) -> str:
        return (self.directory / f"{name}.log").read_text()

    def start_node(self, node_id: int, output: int | None = None, prefix: Sequence[str] = ()):
        command = [*prefix, EXECUTABLE, "node", "--config", self.config_files[node_id]]
        self.processes[node_id] = self.start_process(str(node_id), command, output)

    def start_cluster(self, output: int | None = None) -> None:
        for node_id in self.config_files.keys() - self.processes.keys():
            self.start_node(node_id, output)
        for node_id in self.config_files:
            wait_until(f"node {node_id}", lambda: self.fetch_from_node(node_id, "/readyz"))
        wait_until("a ready cluster", lambda: self.run_command("status").returncode == 0)

    def signal_nodes(self, node_ids: Sequence[int], signal_number: signal.Signals) -> None:
        for node_id in node_ids:
            self.processes[node_id].send_signal(signal_number)

    def fetch_from_node(self, node_id: int, path: str) -> str:
        config = tomllib.loads(self.config_files[node_id].read_text())
        return fetch_text(f"http://{config['metrics']['listen_address']}{path}")

    def get_metric(self, node_id: int, series: str) -> float:
        lines = self.fetch_from_node(node_id, "/metrics").splitlines()
        return float(dict(line.rsplit(" ", 1) for line in lines)[f"tickarena_{series}"])

    def run_command(self, *arguments: Any) -> subprocess.CompletedProcess:
        command = [EXECUTABLE, *map(str, arguments), *self.connection_options]
        return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)

    def run_json_command(self, *arguments: Any) -> Any:
        """Returns the output, also of a command that fails after printing it."""
        return json.loads(self.run_command(*arguments, "--json").stdout or "{}")

    def run_key_command(self, *arguments: Any) -> subprocess.CompletedProcess:
        command = [EXECUTABLE, "key", *arguments, "--config", self.config_files[SEQUENCERS[0]]]
        return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)

    def change_key(self, action: str, key: str) -> subprocess.CompletedProcess:
        key_file = self.directory / "single.key"
        key_file.write_text(key)
        output = subprocess.check_output([EXECUTABLE, "key", "fingerprint", key_file], text=True)
        options = ["--yes"] if action == "delete" else []
        return self.run_key_command(action, output.strip(), *options)

    def write_workload(self, duration_s: int, spectator_count: int = 60) -> Path:
        group = {
            "name": "class",
            "count": 1,
            "scene": {"kind": "field", "bodies": 30},
            "students": 6,
            "spectators": spectator_count,
            "commands_per_s": 10,
            "command_mix": {"force": 1},
            "steering": "wander",
            "arrival": "periodic",
        }
        workload = {"name": "class", "seed": 1, "duration_s": duration_s, "warmup_s": 1}
        workload_file = self.directory / "class.json"
        workload_file.write_text(json.dumps({**workload, "arena_groups": [group]}))
        return workload_file

    def get_client_options(self) -> list[Any]:
        token = self.run_json_command("token", "--role", "admin", "--subject", "test")["token"]
        return ["--url", self.client_url, "--ca-file", self.client_ca_file, "--token", token]

    def start_class(self, duration_s: int) -> subprocess.Popen:
        """Starts 6 students and 60 spectators, whose process fails on a broken promise."""
        command = [BENCHMARK, "run", self.write_workload(duration_s), *self.get_client_options()]
        command += ["--work-directory", self.directory, "--report", self.directory / "report.json"]
        return self.start_process("class", command)

    def wait_for_viewers(self, viewer_count: int = 66) -> None:
        running_ids = [node_id for node_id in ROUTERS if self.processes[node_id].poll() is None]
        wait_until(
            f"{viewer_count} viewers",
            lambda: sum(self.get_metric(node, "viewers") for node in running_ids) == viewer_count,
        )

    def assert_class_passes(self, process: subprocess.Popen) -> None:
        self.assertEqual(process.wait(TIMEOUT_S), 0, self.read_log("class"))
        report = json.loads((self.directory / "report.json").read_text())
        self.assertGreater(report["groups"]["class"]["commands"]["acknowledged"], 0)
