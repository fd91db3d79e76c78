"""Clients that use two routers at once (docs/protocol.md, "Second path")."""

import asyncio
import contextlib

from client import messages
from client.command_session import CommandSession, Connection
from client.viewer import Viewer


class StandbyViewer(Viewer):
    """The second connection of `primary`. Each records its own deliveries, so both are checked."""

    def __init__(self, primary, random):
        super().__init__(primary.record, f"{primary.name}-standby", primary.identity, 0)
        self.primary, self.random = primary, random
        self.subscription_type = messages.SUBSCRIBE_STANDBY

    async def watch_arena(self):
        while not self.primary.newest:
            await asyncio.sleep(0.05)
        while True:
            urls = [url for url in self.identity["router_urls"] if url != self.primary.url]
            self.redirect_url = self.random.choice(urls or [self.primary.url])
            await self.watch_router()
            await asyncio.sleep(0.05)

    async def read_messages_for(self, websocket, duration_s):
        """Returns whether the connection remains usable."""
        try:
            async with asyncio.timeout(duration_s) as timeout:
                await super().read_messages(websocket)
        except asyncio.TimeoutError:
            return timeout.expired()
        return False

    async def read_messages(self, websocket):
        """Leaves standby again and again, at every tick or alternating with the primary."""
        primary, uniform = self.primary, self.random.uniform
        while await self.read_messages_for(websocket, uniform(0.05, 0.8)):
            modes = self.random.choice(
                ([messages.EVERY_TICK] * 2, [messages.EVEN_TICKS, messages.ODD_TICKS])
            )
            newest = primary.newest
            self.resume_positions.add(newest.position)
            try:
                await self.set_delivery(modes[0], newest)
                await primary.set_delivery(modes[1], primary.newest)
                if not await self.read_messages_for(websocket, uniform(0.05, 0.8)):
                    return
            finally:
                await primary.set_delivery(messages.EVERY_TICK, primary.newest)
            await self.set_delivery(messages.STANDBY, primary.newest)


class TwoPathSession(CommandSession):
    """Sends each command through two routers, and now and then drops the first of them."""

    def __init__(self, record, task_group, identity, random):
        super().__init__(record, task_group, identity, random)
        self.random, self.second_connection = random, None
        self.use_routers()

    async def submit_command(self, *arguments, **options):
        message, connections = self.prepare_command(*arguments, **options), [self.connection]
        if self.second_connection and self.second_connection.epoch == self.epoch:
            connections.insert(self.random.randrange(2), self.second_connection)
        await asyncio.gather(*(connection.send_message(message) for connection in connections))

    async def join_epoch(self, connection):
        """Returns once the connection has become the first, or is of no more use."""
        token = self.identity["token"]
        connection.is_join, connection.epoch = True, self.epoch
        join = bytes([messages.JOIN_EPOCH]) + self.encode_open_epoch(self.epoch)[1:]
        requests = [messages.encode_subscribe(0, 0, token), join]
        for sequence, command in self.unresolved.items():
            requests.append(
                messages.encode_submit_command(sequence, command.target_tick, command.payload)
            )
        # Tasks start in order, so no new command overtakes these.
        self.second_connection = connection
        await asyncio.gather(*map(connection.send_message, requests))
        self.task_group.create_task(self.read_messages(connection))
        await asyncio.sleep(self.random.uniform(0.2, 1.5))
        is_covered = min(self.unresolved, default=self.sequence + 1) > connection.joined_sequence
        if connection.is_epoch_open and connection.epoch == self.epoch and self.is_usable():
            if is_covered:
                self.abandon_connection(linger_s=0)
                self.connection = connection
                self.record.event_counts["epoch continued on the second path"] += 1

    async def maintain_second_path(self):
        while True:
            await asyncio.sleep(0.1)
            url = self.random.choice([url for url in self.urls if url != self.url] or self.urls)
            with contextlib.suppress(*messages.TRANSPORT_ERRORS):
                connection = Connection(await messages.connect_websocket(url), is_router=True)
                try:
                    if self.is_usable():
                        await self.join_epoch(connection)
                finally:
                    self.second_connection = None
                    if connection is self.connection:
                        self.url = url
                    else:
                        connection.websocket.transport.abort()
