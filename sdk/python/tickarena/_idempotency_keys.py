"""Mirrors sdk/typescript/src/idempotency_keys.ts."""

import contextlib
import secrets
from collections.abc import Callable
from typing import TypeVar

from ._http import RETRYABLE_CODES
from .types import TickarenaError

_Result = TypeVar("_Result")


def generate_idempotency_key() -> str:
    return secrets.token_hex(8)


class IdempotencyKeys:
    """Makes a call that repeats a failed one the same request, since that may have taken effect.

    Thread-safe, because each access to the list is one operation.
    """

    def __init__(self) -> None:
        # The identity and the key of each failed request that is not being repeated.
        self._failed_requests: list[tuple[str, str]] = []

    def send_with_key(self, identity: object, send: Callable[[str], _Result]) -> _Result:
        """The repr() of `identity` distinguishes the request from others."""
        text = repr(identity)
        key = self._take_failed_key(text) or generate_idempotency_key()
        try:
            return send(key)
        except BaseException as error:
            # A KeyboardInterrupt also leaves the outcome unknown.
            if not isinstance(error, TickarenaError) or error.code in RETRYABLE_CODES:
                self._failed_requests.append((text, key))
            raise

    def _take_failed_key(self, text: str) -> str | None:
        for request in self._failed_requests.copy():
            if request[0] == text:
                with contextlib.suppress(ValueError):
                    self._failed_requests.remove(request)
                    return request[1]
        return None
