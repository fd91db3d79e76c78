"""A command session on gateways or routers (docs/protocol.md), which records its messages."""

import asyncio
import contextlib
import time

from client import messages
from client.wire import DecodeError, Reader
from record import Command, Outcome

RESPONSE_TIMEOUT_S = 2
# An abandoned connection stays open for this long, so that its late outcomes are checked too.
LINGER_S = 5


class Connection:
    def __init__(self, websocket, is_router):
        self.websocket = websocket
        self.epoch = self.generation = 0
        self.is_epoch_open = False
        self.retry_after_s = 0
        self.ignored_types = messages.VIEW_RESPONSES if is_router else ()
        self.notice_type = messages.SESSION_GENERATION if is_router else messages.GENERATION_NOTICE
        # Whether JoinEpoch added it to `epoch`, and the last sequence before its EpochOpened.
        self.is_join, self.joined_sequence = False, 0
        self.has_response = asyncio.Event()

    async def send_message(self, message):
        with contextlib.suppress(*messages.TRANSPORT_ERRORS):
            await self.websocket.send(message)


class CommandSession:
    def __init__(self, record, task_group, identity, random):
        self.record = record
        self.task_group = task_group
        self.identity = identity
        self.session_id = random.getrandbits(64)
        self.urls = identity["gateway_urls"]
        self.url_index = random.randrange(len(self.urls))
        self.url = self.connection = None
        self.epoch = self.sequence = self.participant_id = self.opened_tick = 0
        self.unresolved = {}
        # Commands that an epoch proved not to be saved. The owner may send them again.
        self.unsaved = []
        self.newest_tick = 0
        self.newest_saved_sent_at = 0
        # Whether `token_revoked` is a permitted error, and whether it has arrived.
        self.may_be_revoked = self.is_revoked = False
        # Whether `not_found` is a permitted error.
        self.may_lack_arena = False

    def use_routers(self, keeps_gateways=False):
        self.urls = self.identity["router_urls"] + (self.urls if keeps_gateways else [])

    def is_usable(self):
        if not (self.connection and self.connection.is_epoch_open):
            return False
        oldest = next(iter(self.unresolved.values()), None)
        return not oldest or time.monotonic() - oldest.sent_at < RESPONSE_TIMEOUT_S

    def abandon_connection(self, linger_s=LINGER_S):
        if self.connection:
            transport = self.connection.websocket.transport
            asyncio.get_running_loop().call_later(linger_s, transport.abort)
        self.connection = None
        self.url_index += 1

    async def open_connection(self):
        self.url = self.urls[self.url_index % len(self.urls)]
        is_router = self.url in self.identity["router_urls"]
        connection = Connection(await messages.connect_websocket(self.url), is_router)
        if is_router:
            token = self.identity["token"]
            await connection.send_message(messages.encode_subscribe(0, 0, token))
            self.record.event_counts["session on a router"] += 1
        self.task_group.create_task(self.read_messages(connection))
        return connection

    async def open_epoch(self):
        """Opens the next epoch, which resolves all pending commands. Retries without limit."""
        previous = self.connection
        if previous and previous.websocket.open and not previous.is_epoch_open:
            await asyncio.sleep(previous.retry_after_s)
        elif previous:
            self.abandon_connection()
        while True:
            with contextlib.suppress(*messages.TRANSPORT_ERRORS):
                self.connection = connection = self.connection or await self.open_connection()
                self.epoch = connection.epoch = self.epoch + 1
                connection.is_join = False
                connection.has_response.clear()
                await connection.send_message(self.encode_open_epoch(self.epoch))
                async with asyncio.timeout(RESPONSE_TIMEOUT_S):
                    await connection.has_response.wait()
                if connection.is_epoch_open:
                    return
            self.abandon_connection(linger_s=0)
            await asyncio.sleep(0.1)

    def encode_open_epoch(self, epoch):
        first_sequence = min(self.unresolved, default=0)
        token = self.identity["token"]
        return messages.encode_open_epoch(
            self.session_id, epoch, first_sequence, token, self.opened_tick
        )

    def prepare_command(
        self, payload, target_tick=0, permitted_refusals=(), is_valid=True, expiry_tick=0
    ):
        """Records a command as sent and returns its message."""
        self.sequence += 1
        command = Command(
            *(self.session_id, self.sequence, self.identity["arena_id"], self.participant_id),
            *(payload, target_tick, time.monotonic(), frozenset(permitted_refusals), is_valid),
            expiry_tick,
            self.epoch,
        )
        self.unresolved[self.sequence] = command
        self.record.commands.append(command)
        return messages.encode_submit_command(self.sequence, target_tick, payload, expiry_tick)

    async def submit_command(self, *arguments, **options):
        await self.connection.send_message(self.prepare_command(*arguments, **options))

    async def resolve_commands(self):
        while self.unresolved:
            await (asyncio.sleep(0.01) if self.is_usable() else self.open_epoch())

    async def read_messages(self, connection):
        with contextlib.suppress(*messages.TRANSPORT_ERRORS):
            async for message in connection.websocket:
                self.handle_message(connection, Reader(message))
        connection.is_epoch_open = False
        connection.has_response.set()

    def handle_message(self, connection, reader):
        message_type = reader.read_u8()
        if message_type == messages.ACKNOWLEDGEMENT:
            arena_id, sequence, tick, index, _ = reader.read_varints(5)
            self.add_saved_outcome(connection, sequence, "acknowledged", arena_id, tick, index)
        elif message_type == connection.notice_type:
            connection.generation = reader.read_varint()
        elif message_type == messages.REFUSAL:
            sequence = reader.read_varint()
            self.add_outcome(sequence, "refused", code=messages.ERROR_NAMES[reader.read_u8()])
        elif message_type == messages.EPOCH_OPENED:
            self.handle_epoch_opened(connection, reader)
        elif message_type == messages.EPOCH_ENDED:
            epoch, _, retry_after_ms = reader.read_varint(), reader.read_u8(), reader.read_varint()
            if epoch == connection.epoch:
                connection.is_epoch_open = False
                connection.retry_after_s = retry_after_ms / 1000
                connection.has_response.set()
        elif message_type in (messages.CONNECTION_ERROR, messages.SESSION_ERROR):
            code = messages.ERROR_NAMES[reader.read_u8()]
            if code == "token_revoked" and self.may_be_revoked:
                self.is_revoked = True
            elif code == "not_found" and self.may_lack_arena:
                self.record.event_counts["session of a missing arena"] += 1
            elif code not in messages.RETRYABLE_ERRORS and connection is self.connection:
                subject = f"session_id={self.session_id}: {reader.read_tail()!r}"
                self.record.add_expectation("api", subject, "a retryable error", code)
        elif message_type not in connection.ignored_types:
            raise DecodeError(f"a session received message_type={message_type}")

    def handle_epoch_opened(self, connection, reader):
        epoch, arena_id, self.participant_id, opened_tick, saved_count = reader.read_varints(5)
        self.newest_tick = max(self.newest_tick, opened_tick)
        for _ in range(saved_count):
            sequence, tick, index = reader.read_varints(3)
            self.add_saved_outcome(connection, sequence, "saved", arena_id, tick, index)
        if connection.is_join:
            connection.is_epoch_open, connection.joined_sequence = True, self.sequence
        elif epoch == self.epoch and connection is self.connection:
            self.opened_tick = opened_tick
            for command in list(self.unresolved.values()):
                self.unsaved.append(command)
                self.add_outcome(command.sequence, "not_saved")
            connection.is_epoch_open = True
            connection.has_response.set()

    def add_saved_outcome(self, connection, sequence, kind, arena_id, tick, index):
        generation = connection.generation
        self.add_outcome(
            sequence, kind, arena_id=arena_id, tick=tick, index=index, generation=generation
        )

    def add_outcome(self, sequence, kind, **fields):
        outcome = Outcome(self.session_id, sequence, kind, time.monotonic(), **fields)
        self.record.outcomes.append(outcome)
        self.record.event_counts[f"command {kind} {outcome.code}".strip()] += 1
        command = self.unresolved.pop(sequence, None)
        if command and outcome.is_saved and not command.target_tick:
            self.newest_tick = max(self.newest_tick, outcome.tick)
            self.newest_saved_sent_at = max(self.newest_saved_sent_at, command.sent_at)
