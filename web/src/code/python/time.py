"""Replaces `time` and `utime`, whose waits would block the worker, so that the wheels stop."""

import sys
import utime

import _waits
from tickarena import robot

if False:  # MicroPython ignores annotations, and has no module `typing`.
    from typing import Callable


def _make_sleep(name: str, units_per_second: int) -> "Callable":
    async def sleep(duration: float) -> None:
        _waits.begin_wait(name)
        await _waits.call_function(robot.wait_seconds, duration / units_per_second)

    return _waits.make_resumable(sleep, name)


def _make_clock(read_time: "Callable") -> "Callable":
    def read_clock() -> float:
        # A loop that waits for a clock then lets steps pass, like one that waits for a sensor.
        _waits.count_read()
        return read_time()

    return read_clock


globals().update({name: getattr(utime, name) for name in dir(utime) if name[0] != "_"})
for _name in ("time", "time_ns", "ticks_ms", "ticks_us"):
    globals()[_name] = _make_clock(getattr(utime, _name))
sleep = _make_sleep("sleep", 1)
sleep_ms = _make_sleep("sleep_ms", 1000)
sleep_us = _make_sleep("sleep_us", 1_000_000)
sys.modules["utime"] = sys.modules["time"]
