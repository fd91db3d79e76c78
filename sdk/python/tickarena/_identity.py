"""Keeps one identity for each link and name, in the same files as the SDK for Node.js."""

import contextlib
import hashlib
import os
import re
import tempfile
import unicodedata
from collections.abc import Callable
from pathlib import Path
from typing import Any

from ._http import TOKEN_ERROR_CODES, Link, read_token_claims, request_join
from .types import TickarenaError


def join_with_stored_identity(link: Link, name: str) -> dict[str, Any]:
    """Joins with the stored identity if it is valid, and otherwise stores a new one."""
    lower_case_name = unicodedata.normalize("NFC", name.strip()).lower()
    key = f"{link.token}\n{_fold_case(lower_case_name)}"
    # The tokens of one link differ if its teacher copies it with another token, or after a new key.
    claims, link_key = read_token_claims(link.token), key
    if "link_nonce" in claims and "sub" not in claims:
        link_name = " ".join(str(claims.get(claim)) for claim in ("arena", "link", "link_nonce"))
        link_key = f"{link_name}\n{_fold_case(lower_case_name)}"
    stored_token = _load_identity(key)
    if stored_token is None:
        # Release 0.2.0 stored identities under the lower-case name.
        stored_token = _load_identity(f"{link.token}\n{lower_case_name}")
    shared_token = _load_identity(link_key)
    if stored_token is None:
        stored_token = shared_token
    join = _join_if_valid(link, name, stored_token)
    if not join and shared_token != stored_token:
        # After a removal, another token of the link may have stored the new identity.
        join = _join_if_valid(link, name, shared_token)
    if not join:
        join = request_join(link, name)
        # Concurrent programs all adopt the identity of the first one that creates this entry.
        entry_key = key if stored_token is None else f"{key}\n{stored_token}"
        _write_identity(entry_key, join["token"], os.link)
        if (token := _load_identity(entry_key)) != join["token"]:
            join = _join_if_valid(link, name, token) or join
    for stored_key in {key, link_key}:
        _write_identity(stored_key, join["token"], os.replace)
    return join


def _join_if_valid(link: Link, name: str, token: str | None) -> dict[str, Any] | None:
    if not token or not re.fullmatch(r"(?a)[\w.-]+", token.strip()):
        return None
    try:
        return request_join(link._replace(token=token.strip()), name)
    except TickarenaError as error:
        if error.code not in TOKEN_ERROR_CODES:
            raise
        return None


def _fold_case(lower_case_name: str) -> str:
    """Also equates ß with SS, and the Turkish ı and İ with I."""
    return unicodedata.normalize("NFC", lower_case_name.upper().lower().replace("i\u0307", "i"))


def _load_identity(key: str) -> str | None:
    try:
        return _get_identity_path(key).read_text("utf-8", "replace")
    except OSError:
        return None


def _write_identity(key: str, token: str, publish_file: Callable[[str, Path], None]) -> None:
    """Without a writable directory, the identity lasts for this run."""
    path = _get_identity_path(key)
    with contextlib.suppress(OSError):
        path.parent.mkdir(0o700, parents=True, exist_ok=True)
        with tempfile.NamedTemporaryFile("w", dir=path.parent) as file:
            file.write(token)
            file.flush()
            publish_file(file.name, path)


def _get_identity_path(key: str) -> Path:
    state_directory = os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state")
    return Path(state_directory, "tickarena/identities", hashlib.sha256(key.encode()).hexdigest())
