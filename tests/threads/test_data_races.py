"""Takes a TLS cluster through the work that crosses threads. Any sanitizer report is a failure."""

import json
import os
import signal
import tempfile
from pathlib import Path
from typing import Any
from unittest import mock

from deployment import (
    EXECUTABLE,
    GATEWAYS,
    ROUTERS,
    SEQUENCERS,
    SIMULATORS,
    TIMEOUT_S,
    DeploymentTest,
    wait_until,
)

STUDENT_COUNT, SPECTATOR_COUNT = 9, 18


class DataRaceTest(DeploymentTest):
    def setUp(self) -> None:
        super().setUp()
        self.assertIn(b"__tsan_init", Path(EXECUTABLE).read_bytes())
        self.report_directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        options = f"log_path={self.report_directory}/report second_deadlock_stack=1"
        self.enterContext(mock.patch.dict(os.environ, TSAN_OPTIONS=options))
        self.generate_cluster()
        for node_id in SIMULATORS + ROUTERS:
            self.edit_config(node_id, "thread_count = 1", "thread_count = 3")
        self.edit_config(SIMULATORS[0], "injection = false", "injection = true")

    def tearDown(self) -> None:
        reports = [path.read_text() for path in self.report_directory.iterdir()]
        self.assertFalse(bool(reports), "\n".join(reports))

    def write_workload(self, duration_s: int, spectator_count: int = 0) -> Path:
        """Three arenas, so that a simulator's threads step at the same time."""
        workload_file = super().write_workload(duration_s, SPECTATOR_COUNT // 3)
        workload = json.loads(workload_file.read_text())
        workload["arena_groups"][0].update(
            count=3,
            scene={"kind": "pile", "bodies": {"zipf": {"max": 150, "min": 10, "exponent": 2}}},
            students=STUDENT_COUNT // 3,
            command_mix={"force": 85, "spawn": 6, "joint": 4, "remove": 5},
            churn_per_s=0.1,
        )
        workload_file.write_text(json.dumps(workload))
        return workload_file

    def call_until_success(self, *arguments: Any) -> Any:
        """The instrumented nodes are slow enough for a request to meet a change of leader."""

        def try_command() -> str | None:
            result = self.run_command(*arguments, "--json")
            return result.stdout if result.returncode == 0 else None

        return json.loads(wait_until(f"tickarena {arguments}", try_command))

    def sum_metric(self, node_ids: list[int], series: str) -> float:
        return sum(self.get_metric(node_id, series) for node_id in node_ids)

    def wait_for_progress(self) -> None:
        series = "commands_acknowledged_total"
        expected_count = self.sum_metric(ROUTERS, series) + 100
        wait_until("acknowledgements", lambda: self.sum_metric(ROUTERS, series) > expected_count)
        wait_until("viewers", lambda: self.sum_metric(ROUTERS, "viewers") > SPECTATOR_COUNT)

    def run_experiment(self, arena_id: int) -> None:
        self.call_until_success("experiment", "save", arena_id, "trial", "--first-tick", 100)
        experiment_file = self.directory / "trial.experiment"
        self.call_until_success("experiment", "export", f"{arena_id}:1", experiment_file)
        self.call_until_success("experiment", "import", experiment_file)
        self.call_until_success("arena", "fork", f"{arena_id}:1")
        self.call_until_success("backup", self.directory / "backup")

    def restart_nodes(self, node_ids: list[int], signal_number: signal.Signals) -> None:
        self.signal_nodes(node_ids, signal_number)
        for node_id in node_ids:
            self.processes.pop(node_id).wait(TIMEOUT_S)
        self.start_cluster()
        self.wait_for_progress()

    def test_cluster_has_no_data_race(self) -> None:
        self.start_cluster()
        clients = self.start_class(duration_s=3600)
        self.wait_for_progress()
        self.signal_nodes(list(self.processes), signal.SIGHUP)
        wait_until("a checkpoint", lambda: any(self.directory.glob("state/**/*.checkpoint.*")))
        arenas = self.call_until_success("arena", "list")
        self.run_experiment(arenas[-1]["id"])

        self.signal_nodes(SIMULATORS[:1], signal.SIGUSR1)
        fence_series = 'events_total{event="sequencer.fence"}'
        wait_until("a fence", lambda: self.sum_metric(SEQUENCERS, fence_series))
        hosts = list(zip(SEQUENCERS, SIMULATORS, ROUTERS, GATEWAYS))
        self.restart_nodes(list(hosts[1]), signal.SIGKILL)
        self.restart_nodes(list(hosts[2]), signal.SIGTERM)

        self.assertIsNone(clients.poll(), self.read_log("class"))
        self.signal_nodes(list(self.processes), signal.SIGINT)
        for node_id, process in self.processes.items():
            self.assertIn(process.wait(TIMEOUT_S), (0, -signal.SIGINT), self.read_log(node_id))
