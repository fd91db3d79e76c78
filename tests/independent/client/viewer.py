"""A client of the view WebSocket (docs/protocol.md), which records all that it receives."""

import asyncio
import contextlib
import socket
import time
from urllib.parse import urlsplit

from client import messages
from client.view import read_header, read_results
from client.wire import DecodeError, Reader
from record import Delivery

STALENESS_LIMIT_S = 0.25
PROBE_INTERVAL_S = 0.25
SILENCE_TIMEOUT_S = 1
NOT_LIVE_TIMEOUT_S = 2


def connect_with_small_buffer(url):
    connection, address = socket.socket(), urlsplit(url)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    connection.connect((address.hostname, address.port))
    return connection


class Viewer:
    def __init__(self, record, name, identity, router_index):
        self.record = record
        self.name = name
        self.identity = identity
        self.router_index = router_index
        self.subscription_type = messages.SUBSCRIBE
        self.url = self.newest = self.state = self.websocket = self.generation = None
        # The (generation, tick) of each request of this connection to leave standby.
        self.resume_positions = set()
        self.live_at = self.byte_count = 0
        self.is_first_delivery = self.has_wrong_hash = False
        # The highest result value so far: the id of a recent body or joint.
        self.newest_result_value = 0
        self.probe_times = []
        self.clock_sample = self.redirect_url = None
        # Whether `token_revoked` is a permitted error, and whether it has arrived.
        self.may_be_revoked = self.is_revoked = False

    async def watch_arena(self):
        while True:
            await self.watch_router()

    async def watch_router(self, resume_event=None, has_wrong_hash=False):
        """Uses one connection until it fails. With `resume_event`, reads only once that is set."""
        urls = self.identity["router_urls"]
        self.router_index += 1
        self.url, self.redirect_url = self.redirect_url or urls[self.router_index % len(urls)], None
        with contextlib.suppress(*messages.TRANSPORT_ERRORS):
            options = {"sock": connect_with_small_buffer(self.url)} if resume_event else {}
            websocket = await messages.connect_websocket(self.url, **options)
            try:
                await self.subscribe_arena(websocket, has_wrong_hash)
                if resume_event:
                    websocket.transport.pause_reading()
                    await resume_event.wait()
                    websocket.transport.resume_reading()
                await self.read_messages(websocket)
            finally:
                self.state = self.websocket = None
                websocket.transport.abort()
        await asyncio.sleep(0 if self.redirect_url else 0.05)

    async def subscribe_arena(self, websocket, has_wrong_hash):
        next_tick = self.newest.tick + 1 if self.newest else 0
        view_hash = self.newest.view_hash ^ has_wrong_hash if self.newest else 0
        self.is_first_delivery, self.has_wrong_hash = True, has_wrong_hash
        self.state, self.clock_sample, self.probe_times = messages.STATE_LIVE, None, []
        token = self.identity["token"]
        self.generation = self.newest.generation if self.newest else 0
        self.resume_positions.clear()
        await websocket.send(
            messages.encode_subscribe(
                next_tick, view_hash, token, self.generation, self.subscription_type
            )
        )
        self.websocket = websocket
        await self.send_probe(websocket)

    async def set_delivery(self, mode, newest):
        """Does nothing without a connection. `newest` is the client's newest Delivery."""
        message = messages.encode_set_delivery(
            mode, newest.tick, newest.view_hash, newest.generation
        )
        if self.websocket:
            with contextlib.suppress(*messages.TRANSPORT_ERRORS):
                await self.websocket.send(message)

    async def send_probe(self, websocket):
        self.probe_times.append(time.monotonic())
        await websocket.send(messages.encode_probe(len(self.probe_times)))

    async def read_messages(self, websocket):
        started_at = time.monotonic()
        while time.monotonic() - max(started_at, self.live_at) < NOT_LIVE_TIMEOUT_S:
            async with asyncio.timeout(SILENCE_TIMEOUT_S):
                message = await self.receive_message(websocket)
            if not self.handle_message(Reader(message)):
                return

    async def receive_message(self, websocket):
        while True:
            if time.monotonic() - self.probe_times[-1] >= PROBE_INTERVAL_S:
                await self.send_probe(websocket)
            with contextlib.suppress(asyncio.TimeoutError):
                async with asyncio.timeout(PROBE_INTERVAL_S):
                    return await websocket.recv()

    def handle_message(self, reader):
        """Returns whether the connection remains usable."""
        message_type = reader.read_u8()
        if message_type == messages.PROBE_ANSWER:
            sent_at = self.probe_times[reader.read_varint() - 1]
            self.clock_sample = sent_at, reader.read_svarint()
        elif message_type == messages.GENERATION_NOTICE:
            self.generation = reader.read_varint()
        elif message_type == messages.STREAM_STATUS:
            self.state = reader.read_u8()
            self.record.event_counts[f"stream state {self.state}"] += 1
        elif message_type in (messages.SNAPSHOT, messages.FRAME):
            reason = reader.read_u8() if message_type == messages.SNAPSHOT else 0
            self.add_delivery(reason, reader.read_svarint(), reader.read_tail())
        elif message_type == messages.CONNECTION_ERROR:
            code = messages.ERROR_NAMES[reader.read_u8()]
            if code == "token_revoked" and self.may_be_revoked:
                self.is_revoked = True
            elif code not in messages.RETRYABLE_ERRORS:
                subject = f"viewer={self.name}: {reader.read_tail()!r}"
                self.record.add_expectation("api", subject, "a retryable error", code)
        elif message_type == messages.REDIRECT:
            _, self.redirect_url = reader.read_varint(), bytes(reader.read_tail()).decode()
            self.record.event_counts["redirect to a router"] += bool(self.redirect_url)
        else:
            raise DecodeError(f"a router sent message_type={message_type}")
        return message_type not in (messages.CONNECTION_ERROR, messages.REDIRECT)

    def convert_closed_at(self, closed_at):
        if not closed_at or not self.clock_sample:
            return None
        sent_at, server_time_ns = self.clock_sample
        elapsed_s = (closed_at * 100_000 - server_time_ns) / 1e9
        return sent_at + elapsed_s - abs(elapsed_s) / 1000

    def add_delivery(self, snapshot_reason, closed_at, payload):
        now, local_closed_at = time.monotonic(), self.convert_closed_at(closed_at)
        reader = Reader(payload)
        header = read_header(reader)
        if snapshot_reason:
            self.record.event_counts[f"snapshot reason {snapshot_reason}"] += 1
        else:
            values = [value for _, value in read_results(reader)[1].values()]
            self.newest_result_value = max([self.newest_result_value, *values])
        if self.is_first_delivery and self.newest:
            self.record.event_counts["resume by frames"] += not snapshot_reason
            if self.has_wrong_hash:
                subject = f"snapshot for viewer={self.name} with a wrong view_hash"
                self.record.add_expectation("api", subject, True, bool(snapshot_reason))
        self.is_first_delivery = False
        source = self.name, self.identity["arena_id"], snapshot_reason
        ends_standby = (
            not snapshot_reason and (self.generation, header.tick - 1) in self.resume_positions
        )
        self.record.event_counts["resume from standby"] += ends_standby
        self.newest = Delivery(
            *source, *header, payload, now, local_closed_at, self.generation, ends_standby
        )
        self.record.deliveries.append(self.newest)
        self.byte_count += len(payload)
        is_fresh = local_closed_at is not None and now - local_closed_at < STALENESS_LIMIT_S
        if is_fresh and self.state == messages.STATE_LIVE:
            self.live_at = now
