"""Keeps one identity for each link and name, in the same files as the SDK for Node.js."""

import contextlib
import hashlib
import os
import tempfile
import unicodedata
from pathlib import Path
from typing import Any

from ._http import RETRYABLE_CODES, Link, request_join
from .types import TickarenaError


def join_with_stored_identity(link: Link, name: str) -> dict[str, Any]:
    """Joins with the stored identity if it is valid, and otherwise stores a new one."""
    path = _get_identity_path(link, name)
    try:
        return request_join(link._replace(token=path.read_text()), name)
    except (OSError, TickarenaError) as error:
        if isinstance(error, TickarenaError) and error.code in RETRYABLE_CODES:
            raise
    join = request_join(link, name)
    # Without a writable directory, the identity lasts for this run.
    with contextlib.suppress(OSError):
        path.parent.mkdir(0o700, parents=True, exist_ok=True)
        with tempfile.NamedTemporaryFile("w", dir=path.parent, delete=False) as file:
            file.write(join["token"])
        os.replace(file.name, path)
    return join


def _get_identity_path(link: Link, name: str) -> Path:
    key = f"{link.token}\n{unicodedata.normalize('NFC', name.strip()).lower()}"
    state_directory = os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state")
    return Path(state_directory, "tickarena/identities", hashlib.sha256(key.encode()).hexdigest())
