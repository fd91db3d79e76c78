"""Mirrors sdk/typescript/src/idempotency_keys.ts."""

import secrets
from collections.abc import Callable
from typing import TypeVar

from .types import TickarenaError

_Result = TypeVar("_Result")


def generate_idempotency_key() -> str:
    return secrets.token_hex(8)


def send_with_key(key: str | None, send: Callable[[str], _Result]) -> _Result:
    """Calls `send` with `key`, or else a new one, and stores that key in its error."""
    key = key or generate_idempotency_key()
    try:
        return send(key)
    except TickarenaError as error:
        error.idempotency_key = key
        raise
