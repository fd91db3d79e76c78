"""Links, and requests to the HTTP API."""

import base64
import contextlib
import http.client
import json
import re
import ssl
import time
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Callable, Iterator
from functools import cache
from typing import Any, NamedTuple, TypeVar

from ._http_connection import open_request
from .types import TickarenaError

_Result = TypeVar("_Result")

RETRYABLE_CODES = {"io_error", "no_quorum", "overloaded", "rate_limited", "timeout", "unavailable"}
# Another server may accept the token, because its keys or its clock differ.
KEY_OR_CLOCK_ERROR_CODES = {"unauthenticated", "token_expired"}
# A gateway has refused the token itself.
TOKEN_ERROR_CODES = KEY_OR_CLOCK_ERROR_CODES | {"token_revoked", "permission_denied"}
_RETRY_DELAY_S = 0.5
_TRANSFER_RETRY_TIMEOUT_S = 15
# A save or a fork may replay for 30 s before it answers.
_REQUEST_TIMEOUT_S = 60
_JOIN_TIMEOUT_S = 10
_PART_BYTES = 256 << 10


class Link(NamedTuple):
    base_url: str
    token: str
    arena_id: int | None = None
    experiment_id: int | None = None

    def require_arena_id(self) -> int:
        if self.arena_id is None:
            message = "link names no arena; use a share link, or append &arena=ID to this one"
            raise TickarenaError("invalid_argument", message)
        return self.arena_id


def read_token_claims(token: str) -> dict[str, Any]:
    """Does not verify the signature."""
    try:
        return {**json.loads(base64.urlsafe_b64decode(token.split(".")[1] + "=="))}
    except (IndexError, TypeError, ValueError):
        raise TickarenaError("unauthenticated", "token is not a JSON Web Token") from None


def parse_link(link: str) -> Link:
    """Also undoes what mail software does: encoded separators and trailing punctuation."""
    url = urllib.parse.urlsplit(link.strip().replace("%23token", "#token"))
    fragment = url.fragment if "=" in url.fragment else urllib.parse.unquote(url.fragment)
    parameters = {
        key: re.sub(r"(?a)(?<=[\w-])[^\w-]+$", "", value)
        for key, value in urllib.parse.parse_qsl(fragment.replace("&amp;", "&"))
    }
    if url.scheme not in ("http", "https") or "token" not in parameters:
        raise TickarenaError("invalid_argument", "link must have the form http://host/#token=...")

    def read_id(name: str) -> int | None:
        if (text := parameters.get(name)) and not text.isdecimal():
            raise TickarenaError("invalid_argument", f"{name}={text} in link must be an integer")
        return int(text) if text else None

    token = parameters["token"]
    arena_id = read_token_claims(token).get("arena")
    base_url = f"{url.scheme}://{url.netloc}" + re.sub(r"/(index\.html)?$", "", url.path)
    return Link(base_url, token, arena_id or read_id("arena"), read_id("experiment"))


def send_request(
    link: Link,
    method: str,
    path: str,
    body: dict[str, Any] | bytes | None = None,
    timeout_s: float = _REQUEST_TIMEOUT_S,
    on_upload: Callable[[float], None] | None = None,
    on_download: Callable[[bytearray], None] | None = None,
    expected_status: int | None = None,
    is_repeatable: bool = False,
) -> bytes:
    """Sends a dict as JSON without its None values, and returns the body of a 2xx response.

    `on_upload` gets the fraction of `body` that was sent, and `on_download` the response so far.
    Raises "timeout" if the request may have taken effect, unless it is a GET or `is_repeatable`.
    """
    headers = {"Authorization": f"Bearer {link.token}", "Content-Type": "application/octet-stream"}
    if isinstance(body, dict):
        headers["Content-Type"] = "application/json"
        fields = {key: value for key, value in body.items() if value is not None}
        body = json.dumps(fields).encode()
    data: bytes | Iterator[bytes] | None = body
    if body and on_upload:
        headers["Content-Length"] = str(len(body))
        data = _split_body(body, on_upload)
    request = urllib.request.Request(link.base_url + path, data, headers, method=method)
    try:
        try:
            with open_request(request, timeout_s) as response:
                # A login proxy or a captive portal may answer instead of the gateway.
                is_html = response.headers.get_content_type() == "text/html"
                if is_html or expected_status not in (None, response.status):
                    subject = f"the response of {link.base_url} with status={response.status}"
                    raise TickarenaError("malformed", f"{subject} is not from a gateway")
                if response.status == http.HTTPStatus.ACCEPTED:
                    raise _create_unknown_outcome_error(
                        "the action is saved, but its result is not known yet"
                    )
                content = bytearray()
                while on_download and (part := response.read1(_PART_BYTES)):
                    content += part
                    on_download(content)
                # Unlike read1(), read() fails if the body is incomplete.
                content += response.read()
                return bytes(content)
        except urllib.error.HTTPError as response:
            with response:
                raise _read_error(response) from None
    except (OSError, ValueError, http.client.HTTPException) as cause:
        error = create_network_error(link.base_url, cause)
        if method != "GET" and not is_repeatable and _may_have_arrived(cause):
            error = _create_unknown_outcome_error(error.message)
        raise error from cause


def _may_have_arrived(cause: Exception) -> bool:
    if isinstance(cause, urllib.error.HTTPError):
        # With 503, a proxy says that it has not forwarded the request.
        return cause.code >= 500 and cause.code != http.HTTPStatus.SERVICE_UNAVAILABLE
    # urllib raises URLError or ValueError only until it has sent the whole request.
    return not isinstance(cause, (urllib.error.URLError, ValueError))


def _create_unknown_outcome_error(cause: str) -> TickarenaError:
    return TickarenaError("timeout", f"{cause}; the request may or may not have taken effect")


def request_change(link: Link, method: str, path: str, body: dict[str, Any] | None = None) -> None:
    """As send_request(), for a request that a gateway confirms with status 204."""
    send_request(link, method, path, body, expected_status=204)


def _read_error(response: urllib.error.HTTPError) -> Exception:
    """Returns `response` itself unless it has a gateway's error: a proxy may send any body."""
    with contextlib.suppress(ValueError):
        match json.load(response):
            case {"error": {"code": str(code), "message": str(message)}}:
                return TickarenaError(code, message)
    return response


def create_certificate_error(url: str, reason: str) -> TickarenaError:
    advice = "to trust a further authority, set SSL_CERT_FILE to its PEM file"
    message = f"the certificate of {url} was rejected: {reason}; {advice}"
    return TickarenaError("bad_certificate", message)


def create_network_error(url: str, error: Exception) -> TickarenaError:
    cause = error.reason if isinstance(error, urllib.error.URLError) else error
    if isinstance(cause, ssl.SSLCertVerificationError):
        return create_certificate_error(url, cause.verify_message)
    code = "timeout" if isinstance(cause, TimeoutError) else "unavailable"
    return TickarenaError(code, f"cannot reach {url}: {cause}")


def _split_body(body: bytes, on_upload: Callable[[float], None]) -> Iterator[bytes]:
    for offset in range(0, len(body), _PART_BYTES):
        yield body[offset : offset + _PART_BYTES]
        on_upload(min(1, (offset + _PART_BYTES) / len(body)))


def parse_json(body: bytes) -> dict[str, Any]:
    try:
        return dict(json.loads(body))
    except (TypeError, ValueError):
        raise TickarenaError("malformed", "the response is not a JSON object") from None


def request_join(link: Link, name: str | None = None) -> dict[str, Any]:
    """Exchanges a token for an identity and the addresses of the servers."""
    path = f"/v1/arenas/{link.require_arena_id()}/join"
    body = {"name": name}
    join = parse_json(send_request(link, "POST", path, body, _JOIN_TIMEOUT_S, is_repeatable=True))
    if not join.keys() >= {"token", "router_urls", "gateway_urls"}:
        raise TickarenaError("malformed", f"the response of {link.base_url} is not that of a join")
    return join


def retry_request(request: Callable[[], _Result], deadline: float) -> _Result:
    """Repeats `request` after each retryable error, until `deadline` on time.monotonic()."""
    return _retry_until_deadline(request, lambda: deadline)


def retry_transfer(request: Callable[[], _Result]) -> _Result:
    """As retry_request(). The timeout starts at the first error, as a transfer may take longer."""
    get_deadline = cache(lambda: time.monotonic() + _TRANSFER_RETRY_TIMEOUT_S)
    return _retry_until_deadline(request, get_deadline)


def _retry_until_deadline(
    request: Callable[[], _Result], get_deadline: Callable[[], float]
) -> _Result:
    while True:
        try:
            return request()
        except TickarenaError as error:
            deadline = get_deadline()
            if error.code not in RETRYABLE_CODES or time.monotonic() + _RETRY_DELAY_S > deadline:
                raise
            time.sleep(_RETRY_DELAY_S)
