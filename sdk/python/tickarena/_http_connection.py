"""Connections for urllib that avoid the faulty hosts behind one name."""

import contextlib
import http.client
import socket
import ssl
import time
import urllib.request
from collections.abc import Iterator
from functools import partial
from typing import Any

_Address = tuple[str, int]

# For the TCP and TLS handshakes with each of several addresses. Slower ones get a second attempt.
_HANDSHAKE_TIMEOUT_S = 2

# When a request to each address last failed, on time.monotonic().
_failure_times: dict[_Address, float] = {}


def _open_socket(address: _Address, timeout_s: float | None, *_: object) -> socket.socket:
    return socket.create_connection(address, timeout_s)


class _HttpConnection(http.client.HTTPConnection):
    address: _Address | None = None

    def connect(self) -> None:
        """Tries the addresses that have never failed first, and the latest to fail last."""
        entries = socket.getaddrinfo(self.host, self.port, type=socket.SOCK_STREAM)
        addresses = [(str(entry[4][0]), self.port) for entry in entries]
        addresses.sort(key=lambda address: _failure_times.get(address, 0))
        timeout_s = self.timeout
        first_timeout_s = _HANDSHAKE_TIMEOUT_S if len(addresses) > 1 else timeout_s
        attempts = [(address, first_timeout_s) for address in addresses]
        while True:
            address, attempt_timeout_s = attempts.pop(0)
            self._create_connection = partial(_open_socket, address, attempt_timeout_s)
            try:
                super().connect()
            except ssl.SSLCertVerificationError:
                raise
            except OSError as error:
                _failure_times[address] = time.monotonic()
                if isinstance(error, TimeoutError) and attempt_timeout_s != timeout_s:
                    attempts.append((address, timeout_s))
                if not attempts:
                    raise
            else:
                self.address = address
                self.sock.settimeout(timeout_s)
                return

    def request(self, *arguments: Any, **keywords: Any) -> None:
        self.connect()
        # A server may refuse a request, and close the connection, before the body has been sent.
        with self._record_failure(), contextlib.suppress(ConnectionError, ssl.SSLEOFError):
            super().request(*arguments, **keywords)

    def getresponse(self) -> http.client.HTTPResponse:
        with self._record_failure():
            response = super().getresponse()
        if response.status >= http.HTTPStatus.INTERNAL_SERVER_ERROR:
            self._mark_address_failed()
        return response

    @contextlib.contextmanager
    def _record_failure(self) -> Iterator[None]:
        try:
            yield
        except OSError:
            self._mark_address_failed()
            raise

    def _mark_address_failed(self) -> None:
        if self.address:
            _failure_times[self.address] = time.monotonic()


class _HttpsConnection(_HttpConnection, http.client.HTTPSConnection):
    pass


class _Handler(urllib.request.HTTPHandler, urllib.request.HTTPSHandler):
    def http_open(self, req: urllib.request.Request) -> http.client.HTTPResponse:
        return self.do_open(_HttpConnection, req)

    def https_open(self, req: urllib.request.Request) -> http.client.HTTPResponse:
        return self.do_open(_HttpsConnection, req)  # type: ignore[arg-type]


def open_request(request: urllib.request.Request, timeout_s: float) -> Any:
    """As urllib.request.urlopen()."""
    return urllib.request.build_opener(_Handler).open(request, timeout=timeout_s)
