"""deploy/prometheus, deploy/grafana and `tickarena status`, with Debian's Prometheus."""

import json
import re
import shutil
import signal
import subprocess
from typing import Any
from urllib.parse import urlencode

from deployment import (
    EXECUTABLE,
    GATEWAYS,
    REPOSITORY,
    ROUTERS,
    SEQUENCERS,
    SIMULATORS,
    DeploymentTest,
    fetch_text,
    wait_until,
)

SELECTOR = re.compile(r"\b(?:tickarena_\w+|up)\b(?:\{[^}]*\})?")
STAGES_WITH_SAMPLES = "sum by (stage) (tickarena_tick_age_seconds_count) > 0"


def expand_alternatives(selector: str) -> list[str]:
    """Returns one selector for each alternative in a label's regular expression."""
    match = re.fullmatch(r'(.*=~")(.*)("\})', selector)
    return [match[1] + value + match[3] for value in match[2].split("|")] if match else [selector]


class MonitoringTest(DeploymentTest):
    def start_prometheus(self) -> None:
        directory = shutil.copytree(REPOSITORY / "deploy/prometheus", self.directory / "prometheus")
        shutil.copy(self.output_directory / "prometheus-targets.json", directory)
        config_file = directory / "prometheus.yml"
        config_file.write_text(config_file.read_text().replace("interval: 5s", "interval: 1s"))
        self.start_process(
            "prometheus",
            ["prometheus", f"--config.file={config_file}", f"--storage.tsdb.path={directory}/data"]
            + [f"--web.listen-address={self.hosts[0]}:9090"],
        )
        wait_until("12 scraped nodes", lambda: len(self.query("tickarena_ready == 1")) == 12)

    def call_prometheus(self, path: str) -> Any:
        return json.loads(fetch_text(f"http://{self.hosts[0]}:9090/api/v1/{path}"))["data"]

    def query(self, expression: str) -> list[Any]:
        return self.call_prometheus("query?" + urlencode({"query": expression}))["result"]

    def is_firing(self, alert: str) -> bool:
        return bool(self.query(f'ALERTS{{alertname="Tickarena{alert}", alertstate="firing"}}'))

    def wait_for_problem(self, arena_id: int, expected_text: str) -> Any:
        def find_status() -> Any:
            status = self.run_json_command("status", arena_id)
            return expected_text in " ".join(status.get("problems", [])) and status

        return wait_until(f"the problem {expected_text!r}", find_status)

    def check_named_metrics(self) -> None:
        rules = self.call_prometheus("rules")["groups"][0]["rules"]
        panels = json.loads((REPOSITORY / "deploy/grafana/tickarena.json").read_text())["panels"]
        expressions = [rule["query"] for rule in rules]
        expressions += [target["expr"] for panel in panels for target in panel["targets"]]
        for expression in expressions:
            self.query(expression.replace("$__rate_interval", "1m"))
            selectors = SELECTOR.findall(expression)
            self.assertTrue(selectors, expression)
            for selector in sum(map(expand_alternatives, selectors), []):
                self.assertTrue(self.query(selector), f"{selector} is not exported")
        manual = (REPOSITORY / "docs/operations.md").read_text()
        for rule in rules:
            self.assertTrue(f"`{rule['name'].removeprefix('Tickarena')}`" in manual, rule["name"])
        sources = "".join(path.read_text() for path in REPOSITORY.glob("src/**/*.cpp"))
        for event in {row["metric"]["event"] for row in self.query("tickarena_events_total")}:
            self.assertTrue(f'record_coverage("{event}")' in sources, f"nothing counts {event}")
        for node_id in (1, 101, 201, 301):
            text = self.fetch_from_node(node_id, "/metrics")
            subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)

    def check_fence(self, arena_id: int) -> None:
        self.assertFalse(self.is_firing("ReplicaFenced"))
        self.signal_nodes(SIMULATORS[:1], signal.SIGUSR1)
        wait_until("the fence alert", lambda: self.is_firing("ReplicaFenced"))
        fences = self.run_json_command("status", arena_id)["fences"]
        self.assertEqual([fence["node_id"] for fence in fences], SIMULATORS[:1])

    def check_lost_simulators(self, arena_id: int) -> None:
        self.signal_nodes(SIMULATORS[1:], signal.SIGSTOP)
        self.wait_for_problem(arena_id, "ticks are held")
        self.wait_for_problem(arena_id, "simulator 102 is down")
        self.assertEqual(self.run_command("status", arena_id).returncode, 1)
        held_arenas = 'tickarena_impaired_arenas{reason="overloaded"} == 1'
        wait_until("a held arena", lambda: self.query(held_arenas))
        self.signal_nodes(SIMULATORS[1:], signal.SIGCONT)
        wait_until("a live arena", lambda: self.run_command("status", arena_id).returncode == 0)

    def check_pause(self, arena_id: int) -> None:
        self.assertFalse(self.is_firing("ArenasPaused"))
        self.signal_nodes(SEQUENCERS[2:], signal.SIGKILL)
        self.assertEqual(self.wait_for_problem(arena_id, "redundancy")["spare_member_count"], 0)
        self.signal_nodes(SEQUENCERS[1:2], signal.SIGSTOP)
        wait_until("the pause alert", lambda: self.is_firing("ArenasPaused"))
        self.assertTrue(self.query("tickarena_paused_arenas == 1"))
        status = self.wait_for_problem(arena_id, "the gateway reaches [1], and 2 are needed")
        self.assertEqual(status["state"], "paused")
        result = self.run_command("status")
        self.assertEqual(result.returncode, 1)
        self.assertIn("have no leader", result.stdout)

        self.signal_nodes(SEQUENCERS[1:2], signal.SIGCONT)
        self.start_node(SEQUENCERS[2])
        wait_until("the end of the pause alert", lambda: not self.is_firing("ArenasPaused"))
        wait_until("no problem", lambda: self.run_json_command("status").get("problems") == [])

    def check_power_loss(self) -> None:
        for process in self.processes.values():
            process.kill()
            process.wait()
        for marker_file in self.runtime_directory.iterdir():
            marker_file.unlink()
        for node_id in SEQUENCERS[:2] + SIMULATORS:
            self.start_node(node_id)
        blocked = 'ALERTS{missing_node_id="3", severity="critical", alertstate="firing"}'
        wait_until("the alert that names the missing node", lambda: self.query(blocked))
        for alert, node_ids in (("NoGateway", GATEWAYS), ("NoRouter", ROUTERS)):
            wait_until(alert, lambda: self.query(f'ALERTS{{alertname="Tickarena{alert}"}}'))
            self.start_node(node_ids[0])
        wait_until(
            "the cause in status", lambda: "sequencers [3]" in self.run_command("status").stderr
        )
        options = ["--config", str(self.config_files[1]), "--accept-data-loss"]
        subprocess.check_output([EXECUTABLE, "log", "declare-lost", "3", *options])
        wait_until("a ready cluster", lambda: self.run_command("status").returncode == 0)

    def test_alerts_and_status_follow_real_faults(self) -> None:
        self.generate_cluster()
        self.edit_config(SIMULATORS[0], "fault_injection = false", "fault_injection = true")
        self.start_cluster()
        self.start_class(duration_s=600)
        self.start_prometheus()
        self.wait_for_viewers()
        wait_until("8 stages", lambda: self.query(f"count({STAGES_WITH_SAMPLES}) == 8"))
        arena_id = self.run_json_command("arena", "list")[0]["id"]
        self.check_named_metrics()
        self.assertEqual(self.query('ALERTS{alertstate="firing"}'), [])
        self.check_fence(arena_id)
        self.check_lost_simulators(arena_id)
        self.check_pause(arena_id)
        self.check_power_loss()
