"""A sequencer exports the events on which the alert rules depend."""

import tomllib
from pathlib import Path

from deployment import SEQUENCERS, DeploymentTest, wait_until


class DamageMetricsTest(DeploymentTest):
    def test_damaged_partition_file_is_counted_at_start(self):
        self.generate_cluster()
        node_id = SEQUENCERS[0]
        config = tomllib.loads(self.config_files[node_id].read_text())
        log_directory = Path(config["node"]["data_directory"]) / "log"
        log_directory.mkdir(parents=True)
        (log_directory / "partition-0001").write_bytes(b"damaged" * 10)
        self.start_node(node_id)
        series = 'events_total{event="log.damaged_partition_file"}'
        wait_until("the metrics", lambda: self.get_metric(node_id, "open_files"))
        self.assertEqual(self.get_metric(node_id, series), 1)
        self.assertEqual(self.get_metric(node_id, 'events_total{event="log.unreadable_file"}'), 0)
