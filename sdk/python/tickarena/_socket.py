"""A WebSocket client that reports by callbacks.

A message is handled in the event loop iteration that read it. An interface of coroutines needs
further iterations for each one, at 60 messages per second (journal/sdk-binding.md).
"""

import asyncio
import urllib.parse
from collections.abc import Callable
from functools import partial
from typing import cast

from wsproto import ConnectionType, WSConnection, events
from wsproto.utilities import ProtocolError

from ._core import Core
from ._http import create_certificate_error, create_network_error
from ._proxy import find_proxy, open_tunnel
from ._threads import run_in_thread
from .types import TickarenaError

# Receives the socket, the name of a function of src/client/binding, and its last parameters.
Listener = Callable[["Socket", str, tuple[object, ...]], None]

# An asyncio.Protocol allocates 256 KiB for each read, which costs three system calls.
_READ_BUFFER_BYTES = 64 << 10
# The core's connect timeout would otherwise end at a host's first address, if that is silent.
_NEXT_ADDRESS_DELAY_S = 0.25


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
        self._tls: Core | None = None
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
        if url.scheme == "wss":
            self._tls = Core("create_tls_session", str(url.hostname).encode("idna"))
            self._tls.call("receive_ciphertext", b"", 0)
        target = urllib.parse.urlunsplit(("", "", url.path or "/", url.query, ""))
        self._send_event(events.Request(url.netloc, target))

    def connection_lost(self, _error: Exception | None) -> None:
        self._report_event("on_socket_closed")
        self.abort()

    def get_buffer(self, _size_hint: int) -> memoryview:
        return self._read_buffer

    def buffer_updated(self, byte_count: int) -> None:
        data, tls_failure = bytes(self._read_buffer[:byte_count]), b""
        if self._tls:
            tls_failure = self._tls.call_for_bytes("receive_ciphertext", data, len(data))
            data = self._tls.call_for_bytes("take_plaintext")
            self._write_bytes(b"")
        try:
            if data:
                self._websocket.receive_data(data)
            for event in self._websocket.events():
                self._handle_event(event)
        except ProtocolError as error:
            self.connection_lost(error)
        if reason := tls_failure.decode():
            self.error = (
                create_certificate_error(self._url, reason)
                if "certificate verify failed" in reason
                else create_network_error(self._url, OSError(reason))
            )
            self.connection_lost(None)

    async def _connect(self) -> None:
        try:
            url = urllib.parse.urlsplit(self._url)
            host, port = url.hostname or "", url.port or (80, 443)[url.scheme == "wss"]
            loop = asyncio.get_running_loop()
            if proxy := find_proxy(url):
                tunnel = run_in_thread(partial(open_tunnel, proxy, host, port))
                await loop.create_connection(lambda: self, sock=await asyncio.wrap_future(tunnel))
            else:
                await loop.create_connection(
                    lambda: self, host, port, happy_eyeballs_delay=_NEXT_ADDRESS_DELAY_S
                )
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
                self._write_bytes(self._websocket.send(event))
            except ProtocolError:
                # The server's close frame has arrived, behind the message that is being answered.
                self._transport.close()

    def _write_bytes(self, data: bytes) -> None:
        if self._tls:
            data = self._tls.call_for_bytes("encrypt_plaintext", data, len(data))
        if data and self._transport and not self._transport.is_closing():
            self._transport.write(data)

    def _report_event(self, name: str, *values: object) -> None:
        if self._listener:
            self._listener(self, name, values)
