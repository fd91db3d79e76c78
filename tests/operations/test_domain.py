"""Clusters from `init --domain`, whose gateways and routers share port 443."""

import contextlib
import http.client
import signal
import socket
import ssl
import subprocess

from deployment import EXECUTABLE, GATEWAYS, ROUTERS, TIMEOUT_S, DeploymentTest, wait_until
from isolated_network import run_in_namespaces

DOMAIN = "arena.test"


class DomainTest(DeploymentTest):
    def generate_domain(self, *added_hosts):
        """Clients, which connect from 127.0.0.1, reach only port 443 and the metrics."""
        self.generate_cluster("--domain", DOMAIN)
        if added_hosts:
            self.add_nodes(*added_hosts)
        records = (self.output_directory / "dns-records.txt").read_text().splitlines()
        lines = [" ".join(reversed(line.split())) for line in records if line[0] != "#"]
        (self.directory / "hosts").write_text("\n".join(lines) + "\n")
        subprocess.run(["mount", "--bind", self.directory / "hosts", "/etc/hosts"], check=True)
        rules = (
            "table ip school { chain output { type filter hook output priority 0; "
            f"ip saddr 127.0.0.1 ip daddr {self.subnet}.0/24 "
            "tcp dport != { 443, 7011-7014 } reject with tcp reset; }; }"
        )
        subprocess.run(["/usr/sbin/nft", rules], check=True)
        self.client_url = f"https://{DOMAIN}"

    def connect_to_name(self, name, host):
        context = ssl.create_default_context(cafile=self.node_certificate)
        connection = http.client.HTTPConnection(name)
        self.addCleanup(connection.close)
        with socket.create_connection((host, 443), TIMEOUT_S) as stream:
            connection.sock = context.wrap_socket(stream, server_hostname=name)
        return connection

    def fetch_body(self, connection, path="/v1/openapi.json"):
        connection.request("GET", path)
        return connection.getresponse().read()

    def wait_for_name(self, name, host):
        def try_connect():
            with contextlib.suppress(ssl.SSLEOFError):
                return self.connect_to_name(name, host)

        return wait_until(name, try_connect)

    def kill_node(self, node_id):
        self.signal_nodes([node_id], signal.SIGKILL)
        self.processes[node_id].wait()

    @run_in_namespaces
    def test_class_passes_on_one_port_through_failures(self):
        self.generate_domain()
        self.start_cluster()
        self.assertRaises(ConnectionRefusedError, socket.create_connection, (self.hosts[0], 8443))
        clients = self.start_class(duration_s=10)
        wait_until(
            "a class",
            lambda: clients.poll() is not None
            or any(self.get_metric(node, "commands_acknowledged_total") >= 10 for node in ROUTERS),
        )
        self.kill_node(max(ROUTERS, key=lambda node_id: self.get_metric(node_id, "viewers")))
        self.kill_node(GATEWAYS[1])
        self.assert_class_passes(clients)

    @run_in_namespaces
    def test_exit_of_the_acceptor_ends_no_connection_of_another_node(self):
        self.generate_domain()
        host, router_name = self.hosts[0], f"router-201.{DOMAIN}"
        self.start_node(301)
        self.assertIn(b"openapi", self.fetch_body(self.wait_for_name(DOMAIN, host)))
        self.edit_config(201, "thread_count = 1", "thread_count = 3")
        self.start_node(201)
        connections = [self.wait_for_name(router_name, host) for _ in range(6)]
        self.kill_node(301)
        for connection in [*connections, self.wait_for_name(router_name, host)]:
            self.assertIn(b"a router serves only", self.fetch_body(connection))
        self.start_node(301)
        connection = self.wait_for_name(f"gateway-301.{DOMAIN}", host)
        self.assertIn(b"openapi", self.fetch_body(connection))

    @run_in_namespaces
    def test_host_without_a_gateway_relays_the_domain(self):
        self.generate_domain()
        self.start_node(201)
        self.start_node(303)
        expected = self.fetch_body(self.wait_for_name(DOMAIN, self.hosts[2]))
        self.assertGreater(len(expected), 32 << 10)
        self.assertEqual(self.fetch_body(self.wait_for_name(DOMAIN, self.hosts[0])), expected)

    @run_in_namespaces
    def test_full_relay_closes_idle_connections_before_an_active_one(self):
        self.generate_domain()
        self.start_node(201, prefix=["prlimit", "--nofile=1000"])
        self.start_node(303)
        self.wait_for_name(DOMAIN, self.hosts[2])
        active_connection = self.wait_for_name(DOMAIN, self.hosts[0])
        for _ in range(30):
            self.assertIn(b"openapi", self.fetch_body(self.connect_to_name(DOMAIN, self.hosts[0])))
            self.assertIn(b"openapi", self.fetch_body(active_connection))

    @run_in_namespaces
    def test_bad_and_silent_connections_delay_no_other(self):
        self.generate_domain()
        address = (self.hosts[0], 443)
        self.start_node(301, prefix=["prlimit", "--nofile=1000"])
        self.wait_for_name(DOMAIN, self.hosts[0])
        for _ in range(100):
            self.enterContext(socket.create_connection(address)).sendall(b"\x16\x03")
        with socket.create_connection(address, TIMEOUT_S) as connection:
            connection.sendall(b"GET / HTTP/1.1\r\nHost: a\r\n\r\n")
            self.assertRaises(ConnectionResetError, connection.recv, 1)
        self.assertRaises(OSError, self.connect_to_name, f"router-999.{DOMAIN}", self.hosts[0])
        self.assertIn(b"openapi", self.fetch_body(self.connect_to_name(DOMAIN, self.hosts[0])))

    @run_in_namespaces
    def test_taken_port_or_name_stops_a_node_with_the_cause(self):
        self.generate_domain()
        with socket.create_server((self.hosts[0], 443)):
            self.start_node(301)
            self.assertNotEqual(self.processes[301].wait(TIMEOUT_S), 0)
        self.assertIn(f"cannot listen on address={self.hosts[0]}:443", self.read_log(301))
        self.start_node(301)
        self.wait_for_name(DOMAIN, self.hosts[0])
        self.edit_config(201, "router-201.", "gateway-301.")
        self.start_node(201)
        self.assertNotEqual(self.processes[201].wait(TIMEOUT_S), 0)
        self.assertIn(f"another process serves name=gateway-301.{DOMAIN}", self.read_log(201))

    @run_in_namespaces
    def test_added_host_gets_its_names(self):
        host = f"{self.subnet}.4"
        self.generate_domain(host)
        self.assertIn(f"{host} router-204.{DOMAIN}\n", (self.directory / "hosts").read_text())
        self.node_certificate = self.config_files[304].with_name("tls.crt")
        self.start_node(204)
        self.start_node(304)
        self.assertIn(b"openapi", self.fetch_body(self.wait_for_name(DOMAIN, host)))
        connection = self.wait_for_name(f"router-204.{DOMAIN}", host)
        self.assertIn(b"a router serves only", self.fetch_body(connection))

    @run_in_namespaces
    def test_certificate_without_the_name_of_the_links_is_refused(self):
        self.generate_domain()
        self.start_node(301)
        self.wait_for_name(DOMAIN, self.hosts[0])
        config_file = self.config_files[301]
        valid_certificate = self.directory / "valid.crt"
        valid_certificate.write_bytes(self.node_certificate.read_bytes())
        command = ["openssl", "req", "-x509", "-key", config_file.with_name("tls.key")]
        command += ["-subj", "/CN=wildcard", "-addext", f"subjectAltName=DNS:*.{DOMAIN}"]
        subprocess.run([*command, "-out", self.node_certificate], check=True)
        self.node_certificate = valid_certificate
        check = self.run_command("node", "--check")
        self.assertIn(f"is not valid for name={DOMAIN},", check.stderr)
        self.signal_nodes([301], signal.SIGHUP)
        wait_until("a refusal", lambda: "keeping the previous certificates" in self.read_log(301))
        self.assertIn(b"openapi", self.fetch_body(self.connect_to_name(DOMAIN, self.hosts[0])))

    def test_domain_that_names_one_of_the_hosts_is_refused(self):
        command = [EXECUTABLE, "init", "--output-directory", self.output_directory]
        command += ["--domain", "A.arena.test:9443", "a.arena.test", "b.arena.test", "c.arena.test"]
        result = subprocess.run(command, capture_output=True, text=True)
        self.assertIn("is also the name of a host", result.stderr)
        self.assertFalse(self.output_directory.exists())

    def test_added_host_with_the_name_of_the_domain_is_refused(self):
        command = [EXECUTABLE, "init", "--output-directory", self.output_directory]
        subprocess.check_output(
            [*command, "--metrics-trusted-network", "--domain", DOMAIN, *self.hosts]
        )
        result = subprocess.run([*command, "--add", DOMAIN], capture_output=True, text=True)
        self.assertIn("is also the name of a host", result.stderr)
        self.assertFalse((self.output_directory / "hosts" / DOMAIN).exists())

    def test_second_client_host_is_refused_if_the_first_has_the_name_of_the_domain(self):
        command = [EXECUTABLE, "init", "--output-directory", self.output_directory]
        options = "--domain", DOMAIN, "--gateways", DOMAIN, "--routers", DOMAIN
        subprocess.check_output([*command, "--metrics-trusted-network", *self.hosts, *options])
        result = subprocess.run(
            [*command, "--add", "--gateways", self.hosts[1]], capture_output=True, text=True
        )
        self.assertIn("is also the name of a host", result.stderr)

    def test_invalid_domain_is_refused(self):
        for domain in ["10.0.0.1", "https://arena.test", "*.arena.test", "arena.test:0x"]:
            command = [EXECUTABLE, "init", "--output-directory", self.output_directory]
            command += ["--domain", domain, *self.hosts]
            result = subprocess.run(command, capture_output=True, text=True)
            self.assertIn("must be a DNS name such as", result.stderr)
            self.assertFalse(self.output_directory.exists())
