"""`tickarena status ID` prints the reason for which the leader suspended an arena."""

import json
import subprocess
import threading
import unittest
from http.server import BaseHTTPRequestHandler, HTTPServer

from fixture import BINARY

REASON = "rebuilds on two simulators did not reproduce the logged hash of tick 60"
PARTITION = {"id": 1, "leader_node_id": 1, "member_node_ids": [1], "reachable_node_ids": [1]}
RESPONSES = {
    "/v1/cluster": {"nodes": [], "partitions": [PARTITION]},
    "/v1/arenas/10001": {
        "name": "a",
        "state": "suspended",
        "suspension_reason": REASON,
        "tick": 90,
        "verified_tick": 90,
        "fences": [],
        "lost_blobs": [],
        "replicas": [],
    },
}


class GatewayStub(BaseHTTPRequestHandler):
    def do_GET(self):
        body = json.dumps(RESPONSES[self.path]).encode()
        self.send_response_only(200)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("Connection", "close")
        self.end_headers()
        self.wfile.write(body)


class SuspensionStatusTest(unittest.TestCase):
    def test_problem_is_the_suspension_reason(self):
        server = self.enterContext(HTTPServer(("127.0.0.1", 0), GatewayStub))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.addCleanup(server.shutdown)
        options = "--url", f"http://127.0.0.1:{server.server_port}", "--token", "admin"
        result = subprocess.run(
            [BINARY, "status", "10001", *options], capture_output=True, text=True, check=False
        )
        self.assertIn(f"Problem: ticks are stopped, because {REASON}\n", result.stdout)
        self.assertEqual(result.returncode, 1)
