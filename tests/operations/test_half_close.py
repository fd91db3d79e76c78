"""A TLS client that closes its half of the connection together with its request."""

import contextlib
import socket
import ssl

from deployment import TIMEOUT_S, DeploymentTest


class HalfCloseTest(DeploymentTest):
    def test_request_before_close_notify_is_answered(self) -> None:
        self.generate_cluster()
        self.start_cluster()
        token = self.run_json_command("token", "--role", "teacher", "--subject", "ada")["token"]
        incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        context = ssl.create_default_context(cafile=self.client_ca_file)
        session = context.wrap_bio(incoming, outgoing, server_hostname=self.hosts[0])
        connection = self.enterContext(socket.create_connection((self.hosts[0], 8443), TIMEOUT_S))

        def run_operation(operation):
            while True:
                with contextlib.suppress(ssl.SSLWantReadError):
                    return operation()
                connection.sendall(outgoing.read())
                self.assertTrue(incoming.write(connection.recv(1 << 16)), "the gateway closed")

        run_operation(session.do_handshake)
        session.write(
            f"GET /v1/arenas HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {token}\r\n\r\n".encode()
        )
        with contextlib.suppress(ssl.SSLWantReadError):
            session.unwrap()
        self.assertIn(b"200 OK", run_operation(session.read))
