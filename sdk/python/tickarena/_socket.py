"""A WebSocket client that reports by callbacks.

A message is handled in the event loop iteration that read it. An interface of coroutines needs
further iterations for each one, at 60 messages per second (journal/sdk-binding.md).
"""

import asyncio
import urllib.parse
from collections.abc import Callable
from typing import cast

from wsproto import ConnectionType, WSConnection, events
from wsproto.utilities import ProtocolError

from ._http import create_network_error
from ._proxy import find_proxy, open_tunnel
from .types import TickarenaError

# Receives the socket, the name of a function of src/client/binding, and its last parameters.
Listener = Callable[["Socket", str, tuple[object, ...]], None]

# An asyncio.Protocol allocates 256 KiB for each read, which costs three system calls.
_READ_BUFFER_BYTES = 64 << 10


class Socket(asyncio.BufferedProtocol):
    """Has no timeouts or pings: the client core has its own. Silent after abort()."""

    def __init__(self, index: int, url: str, listener: Listener) -> None:
        self.index = index
        #: Why the connection was not established.
        self.error: TickarenaError | None = None
        self._url = url
        self._listener: Listener | None = listener
        self._websocket = WSConnection(ConnectionType.CLIENT)
        self._transport: asyncio.Transport | None = None
        self._read_buffer = memoryview(bytearray(_READ_BUFFER_BYTES))
        self._fragments: list[bytes] = []
        self._connect_task = asyncio.create_task(self._connect())

    def send_message(self, message: bytes) -> None:
        """The core's limit on unresolved commands bounds the transport's buffer."""
        self._send_event(events.BytesMessage(message))

    def abort(self) -> None:
        self._listener = None
        self._connect_task.cancel()
        if self._transport:
            self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        url = urllib.parse.urlsplit(self._url)
        target = urllib.parse.urlunsplit(("", "", url.path or "/", url.query, ""))
        self._send_event(events.Request(url.netloc, target))

    def connection_lost(self, _error: Exception | None) -> None:
        self._report_event("on_socket_closed")
        self.abort()

    def get_buffer(self, _size_hint: int) -> memoryview:
        return self._read_buffer

    def buffer_updated(self, byte_count: int) -> None:
        try:
            self._websocket.receive_data(bytes(self._read_buffer[:byte_count]))
            for event in self._websocket.events():
                self._handle_event(event)
        except ProtocolError as error:
            self.connection_lost(error)

    async def _connect(self) -> None:
        try:
            url = urllib.parse.urlsplit(self._url)
            is_secure = url.scheme == "wss"
            host, port = url.hostname or "", url.port or (80, 443)[is_secure]
            loop = asyncio.get_running_loop()
            if proxy := find_proxy(url):
                tunnel = await asyncio.to_thread(open_tunnel, proxy, host, port)
                server_name = host if is_secure else None
                await loop.create_connection(
                    lambda: self, sock=tunnel, ssl=is_secure, server_hostname=server_name
                )
            else:
                await loop.create_connection(lambda: self, host, port, ssl=is_secure)
        except (OSError, ValueError) as error:
            self.error = create_network_error(self._url, error)
            self.connection_lost(error)

    def _handle_event(self, event: events.Event) -> None:
        if isinstance(event, events.BytesMessage):
            self._fragments.append(event.data)
            if event.message_finished:
                message, self._fragments = b"".join(self._fragments), []
                self._report_event("on_socket_message", message, len(message))
        elif isinstance(event, events.AcceptConnection):
            self._report_event("on_socket_opened")
        elif isinstance(event, events.Ping):
            self._send_event(event.response())
        elif not isinstance(event, events.Pong):
            self.connection_lost(None)

    def _send_event(self, event: events.Event) -> None:
        if self._transport and not self._transport.is_closing():
            try:
                self._transport.write(self._websocket.send(event))
            except ProtocolError:
                # The server's close frame has arrived, behind the message that is being answered.
                self._transport.close()

    def _report_event(self, name: str, *values: object) -> None:
        if self._listener:
            self._listener(self, name, values)
