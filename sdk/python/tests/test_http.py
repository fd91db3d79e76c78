"""Requests to servers that misbehave. They need no cluster."""

import base64
import http.server
import socket
import threading
import unittest
from unittest import mock

from tickarena import Api, TickarenaError

TOKEN = f"a.{base64.urlsafe_b64encode(b'{}').decode()}.a"


class Handler(http.server.BaseHTTPRequestHandler):
    """Answers with the status of its server, without reading the request's body."""

    def do_GET(self):
        self.server.request_count += 1
        error = b'{"error": {"code": "permission_denied", "message": ""}}'
        body = {200: b'{"links": []}', 403: error}.get(self.server.status, b"")
        self.send_response(self.server.status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    do_POST = do_GET

    def log_message(self, *_):
        pass


class HttpTest(unittest.TestCase):
    def start_server(self, status, host="127.0.0.1", port=0):
        server = self.enterContext(http.server.HTTPServer((host, port), Handler))
        server.status, server.request_count = status, 0
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        self.addCleanup(server.shutdown)
        return server

    def create_api(self, port, hosts):
        """Returns an Api for a name with the addresses `hosts`."""
        get_addresses = socket.getaddrinfo

        def resolve_name(name, *arguments, **keywords):
            names = hosts if name == "localhost" else [name]
            return [
                entry for host in names for entry in get_addresses(host, *arguments, **keywords)
            ]

        self.enterContext(mock.patch("socket.getaddrinfo", resolve_name))
        return Api(f"http://localhost:{port}/#token={TOKEN}")

    def test_refusal_during_an_upload_is_reported(self):
        server = self.start_server(403)
        api = self.create_api(server.server_port, ["127.0.0.1"])
        with self.assertRaisesRegex(TickarenaError, "^permission_denied"):
            api.import_experiment(bytes(64 << 20))
        self.assertEqual(server.request_count, 1)

    def test_request_after_a_server_error_uses_another_address(self):
        faulty_server = self.start_server(503, "127.0.0.2")
        server = self.start_server(200, "127.0.0.3", faulty_server.server_port)
        api = self.create_api(server.server_port, ["127.0.0.2", "127.0.0.3"])
        self.assertRaisesRegex(TickarenaError, "^unavailable", api.list_links, 1)
        self.assertEqual([api.list_links(1) for _ in range(3)], [[]] * 3)
        self.assertEqual(faulty_server.request_count, 1)

    def test_silent_address_gets_one_short_attempt(self):
        server = self.start_server(200)
        api = self.create_api(server.server_port, ["127.0.0.4", "127.0.0.1"])
        connect, timeouts_s = socket.socket.connect, []

        def connect_or_time_out(stream, address):
            if address[0] == "127.0.0.4":
                timeouts_s.append(stream.gettimeout())
                raise TimeoutError
            connect(stream, address)

        with mock.patch("socket.socket.connect", connect_or_time_out):
            self.assertEqual([api.list_links(1) for _ in range(3)], [[]] * 3)
        self.assertEqual(timeouts_s, [2])
