"""The TLS implementations of real clients against a gateway's record layer."""

import html
import http.client
import re
import socket
import ssl
import subprocess

from deployment import GATEWAYS, TIMEOUT_S, DeploymentTest, wait_until

PATH = "/v1/openapi.json"
CIPHER_SUITES = ["TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384", "TLS_CHACHA20_POLY1305_SHA256"]
NODE_SCRIPT = """
const [url, caFile, ciphers] = process.argv.slice(1);
https.get(url, { ca: fs.readFileSync(caFile), ciphers }, (body) => body.pipe(process.stdout));
"""


class TlsClientTest(DeploymentTest):
    def run_client(self, *command) -> str:
        result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
        self.assertEqual(result.returncode, 0, result.stderr)
        return result.stdout

    def fetch_with_python(self, version: ssl.TLSVersion) -> str:
        context = ssl.create_default_context(cafile=self.client_ca_file)
        context.minimum_version = context.maximum_version = version
        client = http.client.HTTPSConnection(
            self.hosts[0], 8443, timeout=TIMEOUT_S, context=context
        )
        self.addCleanup(client.close)
        client.request("GET", PATH)
        return client.getresponse().read().decode()

    def test_close_notify_is_answered(self) -> None:
        self.generate_cluster()
        self.start_node(GATEWAYS[0])
        for version in (ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3):
            context = ssl.create_default_context(cafile=self.client_ca_file)
            context.minimum_version = context.maximum_version = version
            address = (self.hosts[0], 8443)
            connection = wait_until("the gateway", lambda: socket.create_connection(address))
            with context.wrap_socket(connection, server_hostname=self.hosts[0]) as session:
                session.settimeout(TIMEOUT_S)
                self.assertEqual(session.unwrap().recv(1), b"")

    def test_upload_window_exceeds_one_read(self) -> None:
        self.generate_cluster()
        self.start_node(GATEWAYS[0])
        address = (self.hosts[0], 8443)
        with wait_until("the gateway", lambda: socket.create_connection(address)):
            sockets = self.run_client("ss", "-Htnm", "src", f"{self.hosts[0]}:8443")
        self.assertGreater(int(re.search(r"rb(\d+)", sockets)[1]), 2 * (32 << 10))

    def test_router_lets_other_origins_read_its_status(self) -> None:
        """A page's probe could not otherwise tell a router from a proxy's 503."""
        self.generate_cluster()
        self.start_cluster()
        url = f"https://{self.hosts[0]}:8444/v1/view"
        response = self.run_client("curl", "-si", "--cacert", self.client_ca_file, url)
        self.assertIn("Access-Control-Allow-Origin: *", response)

    def test_clients_read_a_response_of_several_records(self) -> None:
        self.generate_cluster()
        self.start_cluster()
        url = self.client_url + PATH
        expected = self.fetch_with_python(ssl.TLSVersion.TLSv1_2)
        self.assertGreater(len(expected), 1 << 14)
        self.assertEqual(self.fetch_with_python(ssl.TLSVersion.TLSv1_3), expected)
        for suite in CIPHER_SUITES:
            body = self.run_client("node", "-e", NODE_SCRIPT, url, self.client_ca_file, suite)
            self.assertEqual(body, expected, suite)
        page = self.run_client(
            "chromium",
            "--headless",
            "--no-sandbox",
            f"--user-data-dir={self.directory / 'chromium'}",
            "--no-proxy-server",
            f"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE {self.hosts[0]}",
            "--ignore-certificate-errors",
            "--ssl-version-min=tls1.3",
            "--dump-dom",
            url,
        )
        self.assertIn(expected, html.unescape(page))
