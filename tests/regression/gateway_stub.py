"""Runs the command line against a server with fixed responses."""

import json
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer
from urllib.parse import urlsplit

from fixture import BINARY


def run_with_gateway_stub(responses, *arguments):
    """`responses` maps the path of each GET request to bytes or a JSON value."""

    class GatewayStub(BaseHTTPRequestHandler):
        def do_GET(self):
            response = responses[urlsplit(self.path).path]
            body = response if isinstance(response, bytes) else json.dumps(response).encode()
            self.send_response_only(200)
            self.send_header("Content-Length", str(len(body)))
            self.send_header("Connection", "close")
            self.end_headers()
            self.wfile.write(body)

    with HTTPServer(("127.0.0.1", 0), GatewayStub) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        options = "--url", f"http://127.0.0.1:{server.server_port}", "--token", "admin"
        try:
            return subprocess.run(
                [BINARY, *arguments, *options], capture_output=True, text=True, check=False
            )
        finally:
            server.shutdown()
