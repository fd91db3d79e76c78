"""A node sees a token only after the TLS handshake, so it prefers students' addresses."""

import http.client
import select
import signal
import socket
import ssl
import unittest

from deployment import GATEWAYS, ROUTERS, TIMEOUT_S, DeploymentTest

SPECTATOR_COUNT = 120
GATEWAY_PORT = 8443
ROUTER_PORT = 8444


class SurgeTest(DeploymentTest):
    """Compares the order of handshakes, which does not depend on the machine's speed."""

    def setUp(self) -> None:
        super().setUp()
        self.generate_cluster()
        self.start_cluster()
        self.context = ssl.create_default_context(cafile=self.client_ca_file)
        self.poller = self.enterContext(select.epoll())
        self.student_host = f"{self.subnet}.10"

    def measure_student_index(self, node_id: int, port: int) -> int:
        """Returns the number of spectators that the node answers before the student."""
        spectator_host = f"{self.subnet}.11"
        self.signal_nodes([node_id], signal.SIGSTOP)
        for _ in range(SPECTATOR_COUNT):
            self.send_client_hello(spectator_host, port)
        student_descriptor = self.send_client_hello(self.student_host, port)
        for _ in range(SPECTATOR_COUNT):
            self.send_client_hello(spectator_host, port)
        self.signal_nodes([node_id], signal.SIGCONT)

        # epoll returns descriptors in the order in which they became readable.
        descriptors: list[int] = []
        while student_descriptor not in descriptors:
            events = self.poller.poll(TIMEOUT_S)
            self.assertTrue(events, f"node {node_id} answered only {len(descriptors)} clients")
            descriptors += [descriptor for descriptor, _ in events]
        return descriptors.index(student_descriptor)

    def join_as_student(self, source_host: str) -> None:
        arena_id = self.run_json_command("arena", "create", "Class")["id"]
        options = "--role", "student", "--subject", "ada", "--arena", arena_id
        token = self.run_json_command("token", *options)["token"]
        client = http.client.HTTPSConnection(
            self.hosts[0],
            GATEWAY_PORT,
            timeout=TIMEOUT_S,
            source_address=(source_host, 0),
            context=self.context,
        )
        self.addCleanup(client.close)
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        client.request("POST", "/v1/join", "{}", headers)
        response = client.getresponse()
        self.assertEqual(response.status, 200, response.read())

    def send_client_hello(self, source_host: str, port: int) -> int:
        """Returns the descriptor of a new connection to `port` of the first host."""
        connection = self.enterContext(
            socket.create_connection((self.hosts[0], port), TIMEOUT_S, (source_host, 0))
        )
        self.poller.register(connection, select.EPOLLIN | select.EPOLLONESHOT)
        output = ssl.MemoryBIO()
        session = self.context.wrap_bio(ssl.MemoryBIO(), output, server_hostname=self.hosts[0])
        self.assertRaises(ssl.SSLWantReadError, session.do_handshake)
        connection.sendall(output.read())
        return connection.fileno()


class TlsSurgeTest(SurgeTest):
    def test_student_does_not_wait_for_the_handshakes_of_spectators(self) -> None:
        self.join_as_student(self.student_host)
        self.assertLess(self.measure_student_index(ROUTERS[0], ROUTER_PORT), SPECTATOR_COUNT // 2)


class GatewaySurgeTest(SurgeTest):
    """A known issue: a gateway learns a student's address only from an earlier request."""

    def setUp(self) -> None:
        super().setUp()
        # Outside the expected failure, which would hide an error of the measurement.
        self.student_index = self.measure_student_index(GATEWAYS[0], GATEWAY_PORT)

    @unittest.expectedFailure
    def test_first_student_from_an_address_does_not_wait_for_spectators(self) -> None:
        self.assertLess(self.student_index, SPECTATOR_COUNT // 2)
