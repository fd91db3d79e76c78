"""A known issue: a router learns a client's role only after its TLS handshake."""

import http.client
import select
import signal
import socket
import ssl
import unittest

from deployment import ROUTERS, TIMEOUT_S, DeploymentTest

SPECTATOR_COUNT = 120


class TlsSurgeTest(DeploymentTest):
    """Compares the order of handshakes, which does not depend on the machine's speed."""

    def setUp(self) -> None:
        super().setUp()
        self.generate_cluster()
        self.start_cluster()
        self.context = ssl.create_default_context(cafile=self.client_ca_file)
        self.poller = self.enterContext(select.epoll())
        student_host, spectator_host = f"{self.subnet}.10", f"{self.subnet}.11"
        self.join_as_student(student_host)

        self.signal_nodes(ROUTERS[:1], signal.SIGSTOP)
        for _ in range(SPECTATOR_COUNT):
            self.send_client_hello(spectator_host)
        student_descriptor = self.send_client_hello(student_host)
        for _ in range(SPECTATOR_COUNT):
            self.send_client_hello(spectator_host)
        self.signal_nodes(ROUTERS[:1], signal.SIGCONT)

        # epoll returns descriptors in the order in which they became readable.
        descriptors: list[int] = []
        while student_descriptor not in descriptors:
            events = self.poller.poll(TIMEOUT_S)
            self.assertTrue(events, f"the router answered only {len(descriptors)} clients")
            descriptors += [descriptor for descriptor, _ in events]
        self.student_index = descriptors.index(student_descriptor)

    def join_as_student(self, source_host: str) -> None:
        arena_id = self.run_json_command("arena", "create", "Class")["id"]
        options = "--role", "student", "--subject", "ada", "--arena", arena_id
        token = self.run_json_command("token", *options)["token"]
        client = http.client.HTTPSConnection(
            self.hosts[0],
            8443,
            timeout=TIMEOUT_S,
            source_address=(source_host, 0),
            context=self.context,
        )
        self.addCleanup(client.close)
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        client.request("POST", "/v1/join", "{}", headers)
        response = client.getresponse()
        self.assertEqual(response.status, 200, response.read())

    def send_client_hello(self, source_host: str) -> int:
        """Returns the descriptor of a new connection to the first router."""
        connection = self.enterContext(
            socket.create_connection((self.hosts[0], 8444), TIMEOUT_S, (source_host, 0))
        )
        self.poller.register(connection, select.EPOLLIN | select.EPOLLONESHOT)
        output = ssl.MemoryBIO()
        session = self.context.wrap_bio(ssl.MemoryBIO(), output, server_hostname=self.hosts[0])
        self.assertRaises(ssl.SSLWantReadError, session.do_handshake)
        connection.sendall(output.read())
        return connection.fileno()

    @unittest.expectedFailure
    def test_student_does_not_wait_for_the_handshakes_of_spectators(self) -> None:
        self.assertLess(self.student_index, SPECTATOR_COUNT // 2)
