"""Exchanges a token for an identity and the addresses of the servers."""

import http.client
import json
import urllib.error
import urllib.parse
import urllib.request
from typing import Any

from .types import TickarenaError

RETRYABLE_CODES = {"no_quorum", "overloaded", "rate_limited", "timeout", "unavailable"}
_REQUEST_TIMEOUT_S = 10


def parse_link(link: str) -> tuple[str, str]:
    """Returns the base URL and the token."""
    url = urllib.parse.urlsplit(link)
    tokens = urllib.parse.parse_qs(url.fragment).get("token")
    if url.scheme not in ("http", "https") or not tokens:
        raise TickarenaError("invalid_argument", "link must have the form http://host/#token=...")
    return f"{url.scheme}://{url.netloc}", tokens[0]


def request_join(base_url: str, token: str) -> dict[str, Any]:
    headers = {"Authorization": f"Bearer {token}"}
    request = urllib.request.Request(f"{base_url}/v1/join", b"", headers)
    try:
        try:
            with urllib.request.urlopen(request, timeout=_REQUEST_TIMEOUT_S) as response:
                return dict(json.load(response))
        except urllib.error.HTTPError as response:
            error = json.load(response)["error"]
            raise TickarenaError(error["code"], error["message"]) from None
    except (OSError, ValueError, KeyError, http.client.HTTPException) as cause:
        raise TickarenaError("unavailable", f"cannot join through {base_url}: {cause}") from cause
