"""deploy/haproxy, with Debian's HAProxy."""

import contextlib
import csv
import http.client
import re
import signal
import socket
import ssl
import subprocess
import time
import unittest

from deployment import BENCHMARK, GATEWAYS, ROUTERS, TIMEOUT_S, DeploymentTest, wait_until


class HaproxyTest(DeploymentTest):
    def start_proxy(self, host: str) -> None:
        self.proxy_certificate = self.directory / "proxy.pem"
        subprocess.run(
            ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-noenc", "-subj", "/CN=proxy"]
            + ["-addext", f"subjectAltName=IP:{host}", "-out", self.proxy_certificate]
            + ["-keyout", f"{self.proxy_certificate}.key"],
            check=True,
            capture_output=True,
        )
        config = (self.output_directory / "proxy/haproxy.cfg").read_text()
        replacements = {
            "bind :9443": f"bind {host}:9443",
            "/etc/haproxy/tickarena.pem": self.proxy_certificate,
            "/etc/haproxy/tickarena-nodes.crt": self.output_directory / "proxy/tickarena-nodes.crt",
            "user haproxy\n    group haproxy": f"stats socket {self.directory}/stats",
        }
        for old_text, new_text in replacements.items():
            self.assertIn(old_text, config)
            config = config.replace(old_text, str(new_text))
        (self.directory / "haproxy.cfg").write_text(re.sub(r"maxconn \d+", "maxconn 500", config))
        self.proxy = self.start_process(
            "haproxy", ["/usr/sbin/haproxy", "-f", self.directory / "haproxy.cfg"]
        )

    def count_proxied_connections(self) -> dict[str, int]:
        """Returns the open connections by server name."""
        return self.read_statistic("scur")

    def read_statistic(self, column: str) -> dict[str, int]:
        with socket.socket(socket.AF_UNIX) as connection:
            connection.connect(str(self.directory / "stats"))
            connection.sendall(b"show stat\n")
            with connection.makefile() as lines:
                return {row["svname"]: int(row[column] or 0) for row in csv.DictReader(lines)}

    def wait_for_proxied_viewers(self, viewer_count: int, standby_count: int = 6) -> None:
        def count_viewers() -> int:
            counts = self.count_proxied_connections()
            return sum(counts[f"router-{router_id}"] for router_id in ROUTERS)

        self.wait_for_viewers(viewer_count)
        wait_until(
            f"{viewer_count} proxied viewers",
            lambda: count_viewers() == viewer_count + standby_count,
        )

    def setUp(self) -> None:
        super().setUp()
        host = f"{self.subnet}.9"
        self.generate_cluster("--proxy-address", f"{host}:9443")
        self.start_proxy(host)
        self.client_url, self.client_ca_file = f"https://{host}:9443", self.proxy_certificate
        self.connection_options += ["--ca-file", self.proxy_certificate]

    def connect_to_proxy(self) -> http.client.HTTPSConnection:
        context = ssl.create_default_context(cafile=self.proxy_certificate)
        connection = http.client.HTTPSConnection(f"{self.subnet}.9", 9443, context=context)
        self.addCleanup(connection.close)
        return connection

    def request_status(self, path: str) -> int:
        with contextlib.closing(self.connect_to_proxy()) as connection:
            connection.request("GET", path)
            return connection.getresponse().status

    def kill_busiest_nodes(self) -> int:
        """Kills a router and a gateway, and returns the router's id."""
        counts = self.count_proxied_connections()
        router_id = max(ROUTERS, key=lambda node_id: counts[f"router-{node_id}"])
        gateway_id = max(GATEWAYS, key=lambda node_id: counts[f"gateway-{node_id}"])
        self.signal_nodes([router_id, gateway_id], signal.SIGKILL)
        self.processes[router_id].wait()
        return router_id

    def test_promises_hold_through_router_and_gateway_failures(self) -> None:
        self.start_cluster()
        clients = self.start_class(duration_s=10)

        def has_commands_and_viewers() -> bool:
            """Does not wait for every client, which an overloaded machine may not have time for."""
            return any(
                self.get_metric(node_id, "commands_acknowledged_total") >= 10 for node_id in ROUTERS
            ) and any(self.get_metric(node_id, "viewers") for node_id in ROUTERS)

        wait_until("a class", lambda: has_commands_and_viewers() or clients.poll() is not None)
        self.kill_busiest_nodes()
        self.assert_class_passes(clients)

    def test_class_uses_one_port_through_router_and_gateway_failures(self) -> None:
        self.start_cluster()
        self.start_class(duration_s=600)
        self.wait_for_proxied_viewers(66)
        router_id = self.kill_busiest_nodes()
        self.wait_for_proxied_viewers(66)

        def count_acknowledgements() -> float:
            survivors = set(ROUTERS) - {router_id}
            return sum(self.get_metric(node, "commands_acknowledged_total") for node in survivors)

        expected_count = count_acknowledgements() + 100
        wait_until("acknowledgements", lambda: count_acknowledgements() > expected_count)

    def test_name_without_an_address_stops_only_its_node(self) -> None:
        config_file = self.directory / "unresolved.cfg"
        config = (self.directory / "haproxy.cfg").read_text()
        config_file.write_text(config.replace(self.hosts[0], "missing.invalid"))
        command = [
            "unshare",
            "--map-root-user",
            "--net",
            "/usr/sbin/haproxy",
            "-c",
            "-f",
            config_file,
        ]
        result = subprocess.run(command, capture_output=True, text=True)
        self.assertEqual(result.returncode, 0, result.stderr)

    def test_dead_router_is_not_retried(self) -> None:
        self.start_cluster()
        wait_until("the router", lambda: self.request_status("/router-201/healthz") == 200)
        self.signal_nodes([201], signal.SIGKILL)
        self.processes[201].wait()
        self.assertEqual(self.request_status("/router-201/healthz"), 503)
        self.assertEqual(self.read_statistic("wretr")["router-201"], 0)

    def test_drained_gateway_does_not_get_every_request(self) -> None:
        self.start_cluster()

        def find_idle_gateways() -> list[int]:
            counts = self.count_proxied_connections()
            return [node_id for node_id in GATEWAYS if counts[f"gateway-{node_id}"] == 0]

        def occupy_gateways() -> list[int]:
            """Adds a request without its body. Returns the idle gateway once only one is left."""
            if len(idle_ids := find_idle_gateways()) <= 1:
                return idle_ids or GATEWAYS[:1]
            self.connect_to_proxy().request("POST", "/v1/join", headers={"Content-Length": "2"})
            return []

        (gateway_id,) = wait_until("one idle gateway", occupy_gateways)
        self.assertEqual(self.run_command("drain", gateway_id).returncode, 0)
        wait_until("the drain", lambda: self.get_metric(gateway_id, "ready") == 0)
        self.assertIn(200, [self.request_status("/readyz") for _ in range(2 * len(GATEWAYS))])

    def test_gateway_without_a_map_gets_requests_only_if_no_other_runs(self) -> None:
        self.start_cluster()
        gateway_id = GATEWAYS[-1]
        self.signal_nodes([gateway_id], signal.SIGKILL)
        self.processes[gateway_id].wait()
        self.edit_config(gateway_id, ":7001", ":7999")
        self.start_node(gateway_id)
        wait_until(
            "a refused health check",
            lambda: self.read_statistic("check_code")[f"gateway-{gateway_id}"] == 503,
        )
        wait_until("the exclusion", lambda: self.read_statistic("check_health")["gateway-303"] == 0)
        wait_until("status", lambda: self.run_command("status").returncode == 0)
        self.signal_nodes(GATEWAYS[:-1], signal.SIGKILL)
        wait_until("the reason", lambda: "knows no partition" in self.run_command("status").stderr)

    def test_frozen_gateway_gets_no_requests_as_a_backup(self) -> None:
        """Without sequencers, no gateway has a map, so none passes the check."""
        frozen_ids = GATEWAYS[:-1]
        for node_id in GATEWAYS:
            self.start_node(node_id)
        wait_until("the proxy", lambda: self.request_status("/healthz") == 200)
        wait_until(
            "three refused health checks",
            lambda: list(self.read_statistic("check_code").values()).count(503) == len(GATEWAYS),
        )
        self.signal_nodes(frozen_ids, signal.SIGSTOP)

        def count_selections() -> int:
            counts = self.read_statistic("lbtot")
            return sum(counts[f"backup-{node_id}"] for node_id in frozen_ids)

        def has_excluded_frozen_backups() -> bool:
            initial_count = count_selections()
            statuses = {self.request_status("/healthz") for _ in GATEWAYS}
            return statuses == {200} and count_selections() == initial_count

        wait_until("the exclusion", has_excluded_frozen_backups)

    def test_backups_remain_while_all_gateways_stall_briefly(self) -> None:
        def list_health(prefix: str) -> list[int]:
            """A server is excluded at 0, and has more than 1 after a successful check."""
            health = self.read_statistic("check_health")
            return [health[f"{prefix}-{node_id}"] for node_id in GATEWAYS]

        self.start_cluster()
        wait_until("the proxy", lambda: self.request_status("/healthz") == 200)
        wait_until("the checks", lambda: min(list_health("gateway") + list_health("liveness")) > 1)
        self.signal_nodes(GATEWAYS, signal.SIGSTOP)
        wait_until("the exclusion", lambda: max(list_health("gateway")) == 0)
        # The checks of the two backends are up to one period of 2 s apart.
        time.sleep(3)
        self.assertGreater(min(list_health("liveness")), 0)

    def test_certificate_is_trusted_beside_one_from_release_0_1_0(self) -> None:
        old_certificate = subprocess.check_output(
            ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256"]
            + ["-noenc", "-keyout", self.directory / "old.key", "-subj", "/CN=tickarena"]
            + ["-addext", "subjectKeyIdentifier=none", "-addext", "authorityKeyIdentifier=none"],
            stderr=subprocess.DEVNULL,
        )
        ca_file = self.output_directory / "proxy/tickarena-nodes.crt"
        ca_file.write_bytes(old_certificate + ca_file.read_bytes())
        command = ["openssl", "verify", "-CAfile", ca_file, self.node_certificate]
        result = subprocess.run(command, capture_output=True, text=True)
        self.assertEqual(result.returncode, 0, result.stderr)

    @unittest.expectedFailure
    def test_abandoned_handshake_is_dropped(self) -> None:
        """In a surge, such handshakes take the proxy's CPU time from clients that still wait."""
        address = (f"{self.subnet}.9", 9443)
        wait_until("the proxy", lambda: socket.create_connection(address)).close()
        output = ssl.MemoryBIO()
        session = ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), output, False, "proxy")
        self.assertRaises(ssl.SSLWantReadError, session.do_handshake)
        self.proxy.send_signal(signal.SIGSTOP)
        with socket.create_connection(address, TIMEOUT_S) as connection:
            connection.sendall(output.read())
            connection.shutdown(socket.SHUT_WR)
            self.proxy.send_signal(signal.SIGCONT)
            self.assertEqual(connection.recv(1), b"")

    def test_added_host_serves_class_through_proxy(self) -> None:
        self.add_nodes(f"{self.subnet}.4")
        self.assertEqual(len(self.config_files), 16)
        self.proxy.kill()
        self.proxy.wait()
        self.start_proxy(f"{self.subnet}.9")
        self.start_cluster()
        self.start_class(duration_s=600)
        self.signal_nodes(ROUTERS + GATEWAYS, signal.SIGKILL)
        wait_until("viewers", lambda: self.get_metric(204, "viewers") == 66)
        wait_until("commands", lambda: self.get_metric(204, "commands_acknowledged_total") > 10)

    def test_full_router_redirects_through_proxy(self) -> None:
        self.start_node(201, prefix=["prlimit", "--nofile=200"])
        self.start_cluster()
        plan_file = self.directory / "plan"
        workload_file = self.write_workload(duration_s=600, spectator_count=170)
        subprocess.run(
            [BENCHMARK, "prepare", workload_file, *self.get_client_options()]
            + ["--hosts", "1", "--cores-per-host", "1", "--plan", plan_file],
            check=True,
            capture_output=True,
        )
        # The clients know only router 201, so only a redirect brings one to another router.
        router_url = self.client_url.replace("https", "wss") + "/router-201/v1/view?pinned=false"
        self.start_process(
            "class",
            [BENCHMARK, "generate", plan_file, "--host-index", "0", "--router-url", router_url]
            + ["--start-at", str(int(time.time()) + 5), "--records", self.directory / "records"],
        )
        self.wait_for_proxied_viewers(176, standby_count=0)
        self.assertLess(self.get_metric(201, "viewers"), 176)
