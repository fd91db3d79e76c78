"""Collects the seconds that each named action takes."""

import time
from collections.abc import Callable
from typing import TypeVar

Result = TypeVar("Result")
durations: dict[str, float] = {}


def time_action(name: str, action: Callable[[], Result]) -> Result:
    start_time = time.monotonic()
    result = action()
    durations[name] = round(time.monotonic() - start_time, 3)
    return result
