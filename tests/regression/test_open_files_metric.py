"""The gauge of open files stays right when the process has no descriptor left."""

import http.client
import re
import resource
import tomllib

from deployment import GATEWAYS, TIMEOUT_S, DeploymentTest, wait_until

OPEN_FILE_LIMIT = 3


class OpenFilesMetricTest(DeploymentTest):
    def test_exhausted_process_reports_its_limit(self):
        self.generate_cluster()
        node_id = GATEWAYS[0]
        self.start_node(node_id)
        wait_until("the metrics", lambda: self.get_metric(node_id, "open_files"))
        config = tomllib.loads(self.config_files[node_id].read_text())
        address = config["metrics"]["listen_address"]
        connection = http.client.HTTPConnection(address, timeout=TIMEOUT_S)
        self.addCleanup(connection.close)

        def get_open_file_count():
            connection.request("GET", "/metrics")
            text = connection.getresponse().read().decode()
            return int(re.search(r"^tickarena_open_files (\d+)", text, re.MULTILINE)[1])

        self.assertGreater(get_open_file_count(), OPEN_FILE_LIMIT)
        limits = OPEN_FILE_LIMIT, OPEN_FILE_LIMIT
        resource.prlimit(self.processes[node_id].pid, resource.RLIMIT_NOFILE, limits)
        wait_until("a new sample", lambda: get_open_file_count() <= OPEN_FILE_LIMIT)
        self.assertEqual(get_open_file_count(), OPEN_FILE_LIMIT)
