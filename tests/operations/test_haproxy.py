"""deploy/haproxy, with Debian's HAProxy."""

import csv
import re
import signal
import socket
import subprocess

from deployment import GATEWAYS, REPOSITORY, ROUTERS, DeploymentTest, wait_until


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
        config = (REPOSITORY / "deploy/haproxy/haproxy.cfg").read_text()
        replacements = {
            "bind :443": f"bind {host}:9443",
            "/etc/haproxy/tickarena.pem": self.proxy_certificate,
            "/etc/haproxy/tickarena-nodes.crt": self.node_certificate,
            "user haproxy\n    group haproxy": f"stats socket {self.directory}/stats",
            **{f"{name}.example.org": node_host for name, node_host in zip("abc", self.hosts)},
        }
        for old_text, new_text in replacements.items():
            self.assertIn(old_text, config)
            config = config.replace(old_text, str(new_text))
        (self.directory / "haproxy.cfg").write_text(re.sub(r"maxconn \d+", "maxconn 400", config))
        self.start_process("haproxy", ["/usr/sbin/haproxy", "-f", self.directory / "haproxy.cfg"])

    def count_proxied_connections(self) -> dict[str, int]:
        """Returns the open connections by server name."""
        with socket.socket(socket.AF_UNIX) as connection:
            connection.connect(str(self.directory / "stats"))
            connection.sendall(b"show stat\n")
            with connection.makefile() as lines:
                return {row["svname"]: int(row["scur"]) for row in csv.DictReader(lines)}

    def wait_for_proxied_viewers(self, router_ids: list[int]) -> None:
        self.wait_for_viewers(router_ids)

        def count_viewers() -> int:
            counts = self.count_proxied_connections()
            return sum(counts[f"router-{router_id}"] for router_id in router_ids)

        wait_until("66 proxied viewers", lambda: count_viewers() == 66)

    def test_class_uses_one_port_through_redirect_and_gateway_failure(self) -> None:
        host = f"{self.subnet}.9"
        self.generate_cluster("--proxy-address", f"{host}:9443")
        self.start_proxy(host)
        self.connection_options += ["--ca-file", self.proxy_certificate]
        self.start_cluster()
        clients = self.start_class(15, f"https://{host}:9443", self.proxy_certificate)
        self.wait_for_proxied_viewers(ROUTERS)

        # A drained router keeps running, so only a redirect moves its viewers.
        busiest_id = max(ROUTERS, key=lambda router_id: self.get_metric(router_id, "viewers"))
        result = self.run_command("drain", busiest_id)
        self.assertEqual(result.returncode, 0, result.stderr)
        self.wait_for_proxied_viewers([node_id for node_id in ROUTERS if node_id != busiest_id])
        self.signal_nodes(GATEWAYS[1:2], signal.SIGKILL)
        self.assert_class_passes(clients)
