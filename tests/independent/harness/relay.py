"""A process that relays every link between nodes, and can hold or delay each direction.

It reads one JSON request per line on standard input, confirms each with a line on standard
output, and exits at the end of its input. Held bytes, and a held end of stream, arrive later,
as they do in TCP after a partition heals.
"""

import asyncio
import collections
import json
import sys

from socket_owner import find_socket_owner


class Endpoint(asyncio.Protocol):
    """One side of a relayed link. It queues what its node sends."""

    def __init__(self, relay, route=None, peer=None):
        self.relay, self.route, self.peer = relay, route, peer
        self.transport = None
        self.queue = collections.deque()

    def connection_made(self, transport):
        self.transport = transport
        self.relay.endpoints.add(self)

    def data_received(self, data):
        loop = asyncio.get_running_loop()
        delay_s = self.relay.delays.get(self.route) or 0
        self.queue.append((loop.time() + delay_s, data))
        if delay_s:
            loop.call_later(delay_s + 0.001, self.flush_queue)
        self.flush_queue()

    def connection_lost(self, error):
        self.data_received(None)

    def flush_queue(self):
        if not self.peer or self.relay.delays.get(self.route, 0) is None:
            return
        while self.queue and self.queue[0][0] <= asyncio.get_running_loop().time():
            data = self.queue.popleft()[1]
            if data is None:
                self.peer.transport.close()
                self.relay.endpoints.discard(self)
            elif not self.peer.transport.is_closing():
                self.peer.transport.write(data)


class AcceptedEndpoint(Endpoint):
    def __init__(self, relay, node_id, address):
        super().__init__(relay)
        self.node_id, self.address = node_id, address

    def connection_made(self, transport):
        super().connection_made(transport)
        source_id = find_socket_owner(transport.get_extra_info("socket"), self.relay.process_ids)
        self.route = source_id, self.node_id
        self.task = asyncio.create_task(self.connect_node())

    async def connect_node(self):
        peer = Endpoint(self.relay, self.route[::-1], self)
        try:
            await asyncio.get_running_loop().create_connection(lambda: peer, *self.address)
        except OSError:
            self.transport.abort()
            self.relay.endpoints.discard(self)
            return
        self.peer = peer
        self.flush_queue()


class Relay:
    def __init__(self):
        self.servers, self.process_ids, self.endpoints = {}, {}, set()
        # Seconds by (source id, destination id); None holds the bytes.
        self.delays = {}

    async def add_node(self, node_id, process_id, host, public_port, private_port):
        self.process_ids[node_id] = process_id
        self.servers[node_id] = await asyncio.get_running_loop().create_server(
            lambda: AcceptedEndpoint(self, node_id, (host, private_port)), host, public_port
        )

    async def remove_node(self, node_id):
        if self.process_ids.pop(node_id, None):
            self.servers.pop(node_id).close()

    async def discard_held_bytes(self):
        """Keeps only the ends of streams, as if the senders' hosts had died."""
        for endpoint in self.endpoints:
            if self.delays.get(endpoint.route, 0) is None:
                endpoint.queue = collections.deque(x for x in endpoint.queue if x[1] is None)

    async def set_delays(self, delays):
        self.delays = {(source, destination): delay_s for source, destination, delay_s in delays}
        for endpoint in list(self.endpoints):
            endpoint.flush_queue()


async def serve_requests():
    relay, reader = Relay(), asyncio.StreamReader()
    protocol = asyncio.StreamReaderProtocol(reader)
    await asyncio.get_running_loop().connect_read_pipe(lambda: protocol, sys.stdin)
    while line := await reader.readline():
        method, *arguments = json.loads(line)
        await getattr(relay, method)(*arguments)
        print("done", flush=True)


if __name__ == "__main__":
    asyncio.run(serve_requests())
