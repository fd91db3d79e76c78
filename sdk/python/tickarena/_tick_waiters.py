"""Decides when a wait for ticks ends."""

from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import dataclass
from functools import partial

from ._threads import SignalSafeFuture
from .types import TickInfo

_TICKS_PER_SECOND = 60
_CATCH_UP_TIMEOUT_S = 0.1
# A view that advances this far within the timeout, at 1.5 times the tick rate, has a backlog.
_BACKLOG_TICK_COUNT_MIN = 9


@dataclass(eq=False)
class _Waiter:
    future: "Future[TickInfo]"
    target_tick: int
    # Set once, when `target_tick` arrives, so that further stalls do not prolong the wait.
    catch_up_tick: int | None = None


class TickWaiters:
    """Resolves a wait once its ticks, and the backlog behind them, have been applied.

    Frames queue up while another thread holds the GIL. The caller serializes all methods, and the
    callbacks that are passed to `start_timer` with their delay in seconds.
    """

    def __init__(self, start_timer: Callable[[float, Callable[[], None]], None]) -> None:
        self.tick_info = TickInfo(0, "", "")
        self._start_timer = start_timer
        self._waiters: list[_Waiter] = []
        self._tick_time_s = 0.0
        # The estimated end of the backlog. It is too high after an outage or in a slow arena.
        self._catch_up_tick = 0

    def add_waiter(self, tick_count: int) -> "Future[TickInfo]":
        target_tick = self.tick_info.tick + tick_count if self.tick_info.view_hash else 0
        waiter = _Waiter(SignalSafeFuture(), target_tick)
        self._waiters.append(waiter)
        return waiter.future

    def skip_catch_up(self, future: "Future[TickInfo]") -> None:
        """Resolves `future` if its own ticks have arrived."""
        for waiter in self._waiters:
            if waiter.future is future and waiter.catch_up_tick is not None:
                waiter.catch_up_tick = 0
        self._resolve_waiters()

    def fail_waiters(self, error: Exception) -> None:
        while self._waiters:
            self._waiters.pop(0).future.set_exception(error)

    def handle_tick(self, info: TickInfo, now_s: float) -> None:
        previous_tick = self.tick_info.tick
        if info.tick < previous_tick:
            self._end_catch_up()
            # A snapshot that rewinds the view counts as one further tick.
            for waiter in self._waiters:
                waiter.target_tick -= previous_tick - info.tick + 1
        elif self.tick_info.view_hash:
            overdue_count = max(0, int((now_s - self._tick_time_s) * _TICKS_PER_SECOND) - 1)
            self._catch_up_tick = max(self._catch_up_tick, previous_tick) + overdue_count
        self.tick_info, self._tick_time_s = info, now_s
        for waiter in self._waiters:
            if waiter.catch_up_tick is None and waiter.target_tick <= info.tick:
                waiter.catch_up_tick = self._catch_up_tick
                if info.tick < waiter.catch_up_tick:
                    self._start_catch_up_timer(waiter)
        self._resolve_waiters()

    def _start_catch_up_timer(self, waiter: _Waiter) -> None:
        callback = partial(self._check_catch_up, waiter, self.tick_info.tick)
        self._start_timer(_CATCH_UP_TIMEOUT_S, callback)

    def _check_catch_up(self, waiter: _Waiter, start_tick: int) -> None:
        if waiter.future.done():
            return
        if self.tick_info.tick - start_tick >= _BACKLOG_TICK_COUNT_MIN:
            self._start_catch_up_timer(waiter)
        else:
            self._end_catch_up()
            self._resolve_waiters()

    def _end_catch_up(self) -> None:
        self._catch_up_tick = 0
        for waiter in self._waiters:
            if waiter.catch_up_tick is not None:
                waiter.catch_up_tick = 0

    def _resolve_waiters(self) -> None:
        waiters, self._waiters = self._waiters, []
        for waiter in waiters:
            if waiter.catch_up_tick is not None and waiter.catch_up_tick <= self.tick_info.tick:
                waiter.future.set_result(self.tick_info)
            else:
                self._waiters.append(waiter)
