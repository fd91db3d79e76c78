"""Fires every rule of deploy/prometheus/tickarena-alerts.yml on synthetic series, with promtool."""

import json
import re
import subprocess
import tempfile
import unittest

from deployment import REPOSITORY

RULE_FILE = REPOSITORY / "deploy/prometheus/tickarena-alerts.yml"
# At an interval of 5 s, the healthy and the faulty phase last 20 minutes each.
SAMPLE_COUNT = 240
CRITICAL_ALERTS = {
    "ArenasPaused",
    "RecoveryBlocked",
    "NoClusterMap",
    "NoGateway",
    "NoRouter",
    "ArenasStale",
    "ArenasHeld",
    "ArenaSuspended",
    "StorageFailing",
}
DAMAGE_EVENTS = [
    "blob.lost",
    "log.damaged_partition_file",
    "log.unreadable_file",
    "wal.damaged_block",
]


def make_gauge(healthy_value, faulty_value):
    return " ".join([str(healthy_value)] * SAMPLE_COUNT + [str(faulty_value)] * SAMPLE_COUNT)


def make_counter(healthy_step, faulty_step):
    last_index = SAMPLE_COUNT - 1
    return f"0+{healthy_step}x{last_index} {healthy_step * SAMPLE_COUNT}+{faulty_step}x{last_index}"


def make_event_at_start(event):
    """A node starts at minutes 0 and 35, and both times counts `event` before its first scrape."""
    return {
        f'tickarena_events_total{{event="{event}"}}': make_gauge(1, 1),
        "tickarena_start_time_seconds": "0x419 2100x59",
    }


def make_events(event, faulty_step=1):
    return {f'tickarena_events_total{{event="{event}"}}': make_counter(0, faulty_step)}


def make_tick_ages(stage):
    return {
        f'tickarena_tick_age_seconds_bucket{{stage="{stage}",le="{bound}"}}': make_counter(
            300, step
        )
        for bound, step in (("0.004", 0), ("0.256", 300), ("+Inf", 300))
    }


GATEWAY = 'tickarena_node_id{role="gateway",instance="gateway"}'
ROUTER = 'tickarena_node_id{role="router",instance="router"}'
FAULTS = {
    "ArenasPaused": {'tickarena_partitions_without_leader{instance="gateway"}': make_gauge(0, 1)},
    "RecoveryBlocked": {'tickarena_recovery_blocked{missing_node_id="3"}': make_gauge(0, 1)},
    "NodeEvicted": {'tickarena_evicted{reason="stolen_cpu"}': make_gauge(0, 1)},
    "NodeNoisy": {"tickarena_noisy": make_gauge(0, 1)},
    "NoClusterMap": {"tickarena_partitions": make_gauge(12, 0)},
    "NoGateway": {GATEWAY: make_gauge(301, "stale")},
    "NoRouter": {ROUTER: make_gauge(201, "stale")},
    "ArenasStale": {"tickarena_stale_arenas": make_gauge(0, 1)},
    "ArenasHeld": {'tickarena_impaired_arenas{reason="overloaded"}': make_gauge(0, 1)},
    "ArenaSuspended": make_events("sequencer.suspension"),
    "ReplicaFenced": make_events("sequencer.fence"),
    "StorageFailing": make_events("wal.write_failed"),
    "NodeDown": {'up{job="tickarena"}': make_gauge(1, 0)},
    "NodeNotReady": {"tickarena_ready": make_gauge(1, 0)},
    "NodeRestarting": {"tickarena_start_time_seconds": make_counter(0, 5)},
    "ControllerDown": {"tickarena_controller_has_leader": make_gauge(1, 0)},
    "LogRedundancyReduced": {"tickarena_partitions_with_unreachable_member": make_gauge(0, 1)},
    "ReplicaRedundancyReduced": {
        'tickarena_impaired_arenas{reason="under_replicated"}': make_gauge(0, 1)
    },
    "FrequentElections": make_events("election.leader_failed"),
    "CommitSlow": make_tick_ages("committed"),
    "DeliverySlow": make_tick_ages("written_to_students"),
    "CommandsRefused": {
        'tickarena_commands_refused_total{reason="no_quorum"}': make_counter(1, 50)
    },
    "FrequentResyncs": make_events("router.resync", faulty_step=50),
    "ConnectionsNearLimit": {
        "tickarena_viewers": make_gauge(70, 90),
        "tickarena_viewers_limit": make_gauge(100, 100),
    },
    "DiskFilling": {
        "tickarena_disk_available_bytes": make_gauge(50, 5),
        "tickarena_disk_capacity_bytes": make_gauge(100, 100),
    },
    "CertificateExpiring": {
        "tickarena_certificate_expiry_time_seconds": make_gauge(22 * 86400, 20 * 86400)
    },
    "LogLinesDropped": {"tickarena_log_lines_dropped_total": make_counter(0, 1)},
}


def make_rule_test(alert, fault=None):
    """No alert fires in the healthy phase, and only `alert` in the faulty one."""
    series = {
        GATEWAY: make_gauge(301, 301),
        ROUTER: make_gauge(201, 201),
        **(fault or FAULTS[alert]),
    }
    severity = "critical" if alert in CRITICAL_ALERTS else "warning"
    sample = {"labels": f'{{alertname="Tickarena{alert}",severity="{severity}"}}', "value": 1}
    expression = 'count by (alertname, severity) (ALERTS{alertstate="firing"})'
    return {
        "name": alert,
        "interval": "5s",
        "input_series": [{"series": name, "values": values} for name, values in series.items()],
        "promql_expr_test": [
            {"expr": expression, "eval_time": "19m", "exp_samples": []},
            {"expr": expression, "eval_time": "39m", "exp_samples": [sample]},
        ],
    }


class AlertTest(unittest.TestCase):
    def test_every_alert_fires_on_its_fault(self):
        alerts = re.findall(r"alert: Tickarena(\w+)", RULE_FILE.read_text())
        self.assertCountEqual(FAULTS, alerts)
        tests = [make_rule_test(alert) for alert in alerts]
        for instance in ("gateway", "router"):
            fault = {
                'tickarena_partitions{instance="sequencer"}': make_gauge(12, 12),
                f'tickarena_partitions{{instance="{instance}"}}': make_gauge(12, 0),
            }
            tests.append(make_rule_test("NoClusterMap", fault))
        for event in DAMAGE_EVENTS:
            tests.append(make_rule_test("StorageFailing", make_events(event)))
            tests.append(make_rule_test("StorageFailing", make_event_at_start(event)))
        self.check_rules(tests)

    def test_suspension_alert_lasts_while_an_arena_is_suspended(self) -> None:
        fault = {'tickarena_impaired_arenas{reason="suspended"}': make_gauge(0, 1)}
        faults = [fault, fault | FAULTS["ArenaSuspended"]]
        self.check_rules([make_rule_test("ArenaSuspended", series) for series in faults])

    def test_pause_alert_fires_for_a_partition_that_has_a_leader(self) -> None:
        fault = {"tickarena_paused_arenas": make_gauge(0, 1)}
        faults = [fault, fault | FAULTS["ArenasPaused"]]
        self.check_rules([make_rule_test("ArenasPaused", series) for series in faults])

    def check_rules(self, tests: list[dict]) -> None:
        with tempfile.NamedTemporaryFile("w") as file:
            json.dump(
                {"rule_files": [str(RULE_FILE)], "evaluation_interval": "1m", "tests": tests}, file
            )
            file.flush()
            result = subprocess.run(
                ["promtool", "test", "rules", file.name], capture_output=True, text=True
            )
        self.assertEqual(result.returncode, 0, result.stdout + result.stderr)
