"""MinIO on loopback, behind a proxy that injects faults."""

import hashlib
import http.client
import http.server
import os
import secrets
import socket
import ssl
import subprocess
import threading
import time
from pathlib import Path
from typing import Any

MINIO = Path(__file__).resolve().parents[2] / "build/minio/bin/minio"
BUCKET = "history"
START_TIMEOUT_S = 60
# The status and body with which each of these faults answers every request.
PROXY_REPLIES = {
    "no_bucket": (404, b"<Error><Code>NoSuchBucket</Code></Error>"),
    "empty_reply": (200, b""),
    "error_page": (200, b"<html>No backend is available.</html>" * 100),
    "empty_range": (206, b""),
    "refused_range": (416, b""),
}


class ProxyHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: "StoreServer"

    def forward_request(self) -> None:
        store, fault = self.server, self.server.fault
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        store.request_count += 1
        store.upload_bytes_max = max(store.upload_bytes_max, len(body))
        time.sleep(store.latency_s + len(body) / store.upload_bytes_per_s)
        if fault == "down":
            self.close_connection = True
            return
        if fault == "full" and self.command == "PUT":
            self.send_body(507, b"<Error><Code>XMinioStorageFull</Code></Error>")
            return
        if self.command == "PUT" and "Content-MD5" not in self.headers:
            # As a bucket with Object Lock answers. MinIO verifies the value.
            self.send_body(400, b"<Error><Code>InvalidRequest</Code></Error>")
            return
        if fault == "flaky" and store.request_count % 2:
            self.send_body(500, b"<Error><Code>InternalError</Code></Error>")
            return
        if fault in PROXY_REPLIES:
            self.send_body(*PROXY_REPLIES[fault])
            return
        connection = http.client.HTTPConnection(store.minio_address)
        connection.request(self.command, self.path, body, dict(self.headers))
        response = connection.getresponse()
        content = response.read()
        connection.close()
        if fault == "wrong_bytes" and response.status == 206:
            content = secrets.token_bytes(len(content))
        if store.damaged_bytes:
            content = content.replace(store.damaged_bytes, bytes(len(store.damaged_bytes)))
        self.send_body(response.status, content)

    do_GET = do_PUT = do_DELETE = forward_request

    def send_body(self, status: int, content: bytes) -> None:
        self.send_response(status)
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)

    def log_message(self, *arguments: Any) -> None:
        pass


class StoreServer(http.server.ThreadingHTTPServer):
    request_queue_size = 256

    def __init__(self, directory: Path) -> None:
        if not MINIO.exists():
            raise FileNotFoundError(f"{MINIO} is missing; run scripts/install-minio")
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        self.directory = directory
        self.endpoint = f"http://127.0.0.1:{self.server_port}"
        self.access_key_id, self.secret = secrets.token_hex(10), secrets.token_hex(20)
        self.credentials_path = directory / "store.credentials"
        self.credentials_path.write_text(f"{self.access_key_id}:{self.secret}\n")
        # One of "", "down", "full", "flaky", "wrong_bytes" and the keys of PROXY_REPLIES.
        self.fault = ""
        # Replaced with zeros in every response.
        self.damaged_bytes = b""
        self.latency_s = 0.0
        self.upload_bytes_per_s = float("inf")
        self.request_count = self.upload_bytes_max = 0
        self.tls_context: ssl.SSLContext | None = None
        with socket.create_server(("127.0.0.1", 0)) as listener:
            self.minio_address = f"127.0.0.1:{listener.getsockname()[1]}"

    def __enter__(self) -> "StoreServer":
        environment = {
            "PATH": os.environ["PATH"],
            "HOME": str(self.directory),
            "MINIO_ROOT_USER": self.access_key_id,
            "MINIO_ROOT_PASSWORD": self.secret,
            "MINIO_UPDATE": "off",
            "MINIO_BROWSER": "off",
            "MINIO_CALLHOME_ENABLE": "off",
        }
        command = ["setpriv", "--pdeathsig", "KILL", str(MINIO), "server", "--quiet"]
        command += ["--address", self.minio_address, str(self.directory / "minio")]
        self.process = subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL)
        deadline = time.monotonic() + START_TIMEOUT_S
        # The bucket exists if `directory` was used before.
        while all(self.send_signed_request(method, "").returncode for method in ("GET", "PUT")):
            if time.monotonic() > deadline:
                raise TimeoutError(f"MinIO did not start within {START_TIMEOUT_S} s")
            time.sleep(0.1)
        threading.Thread(target=self.serve_forever, daemon=True).start()
        return self

    def __exit__(self, *exception: Any) -> None:
        self.shutdown()
        self.server_close()
        self.process.kill()
        self.process.wait()

    def enable_tls(self) -> Path:
        """Returns the self-signed certificate that later connections get."""
        certificate, key = self.directory / "store.crt", self.directory / "store.key"
        command = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=store".split()
        command += [
            "-addext",
            "subjectAltName=IP:127.0.0.1",
            f"-out={certificate}",
            f"-keyout={key}",
        ]
        subprocess.run(command, check=True, capture_output=True)
        self.tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self.tls_context.load_cert_chain(certificate, key)
        self.endpoint = self.endpoint.replace("http:", "https:")
        return certificate

    def finish_request(self, request: Any, client_address: Any) -> None:
        if self.tls_context:
            request = self.tls_context.wrap_socket(request, server_side=True)
        with request:
            super().finish_request(request, client_address)

    def handle_error(self, *arguments: Any) -> None:
        """Killed sequencers reset their connections."""

    def send_signed_request(self, method: str, key: str) -> "subprocess.CompletedProcess[bytes]":
        command = ["curl", "--silent", "--fail", "--noproxy", "*", "--request", method]
        command += ["--aws-sigv4", "aws:amz:us-east-1:s3"]
        command += ["--user", f"{self.access_key_id}:{self.secret}"]
        command += ["--header", f"x-amz-content-sha256: {hashlib.sha256().hexdigest()}"]
        url = f"http://{self.minio_address}/{BUCKET}/{key}"
        return subprocess.run([*command, url], capture_output=True)

    def list_keys(self, arena_id: int | str = "*") -> set[str]:
        root = self.directory / "minio" / BUCKET
        # os.walk() skips the directories that a concurrent deletion removes.
        paths = [Path(directory) for directory, _, names in os.walk(root) if "xl.meta" in names]
        return {str(path.relative_to(root)) for path in paths if path.match(f"{arena_id}-*")}

    def format_configuration(self, endpoint: str = "", deletion_delay_s: int = 0) -> str:
        return f"""
            [object_store]
            endpoint = "{endpoint or self.endpoint}"
            bucket = "{BUCKET}"
            credentials_file = "{self.credentials_path}"
            local_period_s = 0
            deletion_delay_s = {deletion_delay_s}
        """
