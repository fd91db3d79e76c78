"""Gives the C++ client core its WebSockets, timers and clock."""

import asyncio
import atexit
import contextlib
import json
import math
import multiprocessing
import os
import secrets
import selectors
import socket as socket_module
import threading
import time
import weakref
from array import array
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future
from functools import cache, partial
from typing import Any, TypeVar

from ._core import Core
from ._http import KEY_OR_CLOCK_ERROR_CODES, TOKEN_ERROR_CODES, Link, request_join
from ._socket import Socket
from ._threads import CallbackFuture, CallbackThread, SignalSafeFuture, run_in_thread
from ._tick_waiters import TickWaiters
from .types import CommandOutcome, TickarenaError, TickInfo

# Covers a change of router and a change of leader.
_CLOSE_TIMEOUT_S = 5
# One URL may lead to several gateways, of which one has a wrong key or clock.
_TOKEN_REJECTION_COUNT_MAX = 16
_POLL_INTERVAL_MAX_MS = 1000.0
_LOCK_POLL_INTERVAL_S = 0.0001
_FUTURE_POLL_INTERVAL_S = 0.001
# A call waits for input that may have been unread for this long. The view is stale at 230 ms.
_INPUT_AGE_MAX_S = 0.1
_INPUT_TIMEOUT_S = 1
# A larger gain of the wall clock on the monotonic clock means that the machine slept.
_CLOCK_JUMP_MIN_S = 0.05
_EXIT_THREAD_NAME = "tickarena-exit"

_Value = TypeVar("_Value")


def _get_credentials(join: dict[str, Any]) -> list[bytes]:
    return [join["token"].encode(), " ".join(join["router_urls"]).encode()]


class _Selector(selectors.DefaultSelector):
    def __init__(self) -> None:
        super().__init__()
        #: The event loop has handled the input that arrived before this monotonic time.
        self.handled_time_s = self._select_time_s = time.monotonic()

    def select(self, timeout: float | None = None) -> list[tuple[selectors.SelectorKey, int]]:
        self.handled_time_s, self._select_time_s = self._select_time_s, time.monotonic()
        return super().select(timeout)


class _EventLoop(asyncio.SelectorEventLoop):
    async def getaddrinfo(self, *arguments: Any, **keywords: Any) -> Any:
        lookup = partial(socket_module.getaddrinfo, *arguments, **keywords)
        return await asyncio.wrap_future(run_in_thread(lookup))


class Connection:
    """Runs on its own thread, so that the view advances while a controller computes.

    The public methods are thread-safe. A signal handler may interrupt any of them and wait. The
    connection's thread then runs although the interrupted method holds the lock.
    """

    def __init__(self, base_url: str, join: dict[str, Any]) -> None:
        self.join = join
        self.participant_id = 0
        self.has_sensors = False
        #: Why a socket last failed to connect. A certificate error is never replaced.
        self.socket_error: TickarenaError | None = None
        self._identity_link = Link(base_url, join["token"], join["arena_id"])
        self._lock = threading.RLock()
        self._stop_condition = threading.Condition(self._lock)
        self._is_stopped = False
        # Counts the waits that have released the lock, even that of an interrupted query.
        self._release_count = 0
        # Set while the connection's thread waits for the lock.
        self._is_lock_requested = False
        self._process_id = os.getpid()
        # Consecutive joins that refused the token while no router answered.
        self._token_rejection_count = 0
        token, urls = _get_credentials(join)
        sends_commands = join["role"] != "spectator"
        self._core = Core("create_client", token, sends_commands, urls, secrets.randbits(64))
        #: The ticks since the join in which the world stepped.
        self.step_count = 0
        self._closure: TickarenaError | None = None
        self._commands: dict[int, Future[CommandOutcome]] = {}
        # The outcomes that arrived before an interrupted submit_command() stored its future.
        self._early_outcomes: dict[int, CommandOutcome] = {}
        self._saved_ticks: dict[int, int] = {}
        self._tick_waiters = TickWaiters(self._start_timer)
        self._deadline_waiters: list[Future[None]] = []
        self._wall_clock_lead_max = math.inf
        self._sockets: dict[int, Socket] = {}
        self._timer: asyncio.TimerHandle | None = None
        self._selector = _Selector()
        self._loop = _EventLoop(self._selector)
        self._close_event = asyncio.Event()
        self._rejoin_event = asyncio.Event()
        self._session_event = threading.Event()
        self._callback_thread = CallbackThread()
        self._thread = threading.Thread(target=self._run_thread, name="tickarena", daemon=True)
        self._thread.start()
        _connections.add(self)
        if multiprocessing.parent_process():
            _start_exit_thread(os.getpid())

    @property
    def tick_info(self) -> TickInfo:
        return self._tick_waiters.tick_info

    def get_status(self) -> str:
        if (status := self._read_status()) != "stale":
            return status
        # This thread may have lost the GIL since get_lock(), while frames arrived.
        self._wait_for_input(age_max_s=0)
        return self._read_status()

    def _read_status(self) -> str:
        with self.get_lock():
            if self._closure:
                return "closed"
            status = self._core.run_query("get_status", self._get_time_ms()).decode()
            return "closed" if status == "failed" else status

    def is_running(self) -> bool:
        return self._thread.is_alive()

    def get_identity_link(self) -> Link:
        return self._identity_link

    def get_lock(self) -> contextlib.AbstractContextManager[object]:
        """The connection's thread applies no frame while another thread holds this lock.

        An RLock is unfair, so a loop of calls would starve that thread. If it is waiting, this
        returns only once it has the lock. Polling holds nothing that a signal handler could need.
        """
        self._wait_for_input(_INPUT_AGE_MAX_S)
        while self._is_lock_requested and self._can_yield():
            time.sleep(_LOCK_POLL_INTERVAL_S)
        return self._lock

    def release_lock_for(self, future: "Future[Any]", timeout_s: float | None) -> float | None:
        """Precedes a wait for `future`, and returns what remains of `timeout_s`.

        A signal handler may have interrupted a call that holds the lock, without which no outcome
        or tick can arrive. This then releases the lock until `future` is done or the timeout.
        """
        if not self._owns_lock():
            return timeout_s
        self._release_count += 1
        deadline_s = math.inf if timeout_s is None else time.monotonic() + timeout_s
        while not future.done() and time.monotonic() < deadline_s:
            self._stop_condition.wait(_FUTURE_POLL_INTERVAL_S)
        return 0

    def run_query(self, name: str, *values: float) -> Sequence[float]:
        with self.get_lock():
            return self._core.call_for_numbers(name, *values)

    def read_one_tick(self, read: Callable[[], _Value]) -> _Value:
        """Calls `read` under the lock, and again if a signal handler's wait released that."""
        with self.get_lock():
            while True:
                release_count = self._release_count
                value = read()
                if release_count == self._release_count:
                    return value

    def submit_command(self, text: str, tick: int) -> "Future[CommandOutcome]":
        future: Future[CommandOutcome] = CallbackFuture(
            self._callback_thread, self.release_lock_for
        )
        with self.get_lock():
            if error := self._closure:
                future.set_result(CommandOutcome("refused", code=error.code, message=error.message))
            else:
                now_ms = self._get_time_ms()
                command_id = int(self._core.call("submit_command", now_ms, text.encode(), tick))
                self._commands[command_id] = future
                if outcome := self._early_outcomes.pop(command_id, None):
                    self._resolve_command(command_id, outcome)
                self._schedule_callback(self._dispatch_events)
                if self._is_stopped:
                    self._resolve_remaining_commands()
        return future

    def set_sensors(self, angles: Sequence[float] | None, range_max: float = 0) -> None:
        """Disables the sensors if `angles` is None."""
        with self.get_lock():
            if angles is None:
                self._core.call("disable_sensors")
            else:
                data = array("d", angles).tobytes()
                self._core.call_or_raise("enable_sensors", range_max, data, len(data))
            self.has_sensors = angles is not None
            if not self._closure:
                self._schedule_callback(self._dispatch_events)

    def wait_for_tick(self, tick_count: int) -> "Future[TickInfo]":
        with self._lock:
            future = self._tick_waiters.add_waiter(tick_count)
            if self._closure:
                self._tick_waiters.fail_waiters(self._closure)
        return future

    def wait_for_input_deadline(self) -> "Future[None]":
        future: Future[None] = SignalSafeFuture()
        with self.get_lock():
            self._deadline_waiters.append(future)
            self._core.call("request_input_deadline", self._get_time_ms())
            self._schedule_callback(self._dispatch_events)
            if self._closure:
                self._resolve_deadline_waiters()
        return future

    def skip_catch_up(self, future: "Future[TickInfo]") -> None:
        with self._lock:
            self._tick_waiters.skip_catch_up(future)

    def wait_for_session(self, timeout_s: float) -> None:
        """Blocks until `participant_id` is known. Raises TickarenaError once closed."""
        if self.join["role"] != "spectator" and not self._session_event.wait(timeout_s):
            raise TimeoutError
        if self._closure:
            raise self._closure

    def close(self, error: TickarenaError | None = None) -> None:
        """The thread continues until each earlier command is saved or refused."""
        with self._lock:
            if self._closure:
                return
            self._closure = error or TickarenaError("unavailable", "the client is closed")
            self._tick_waiters.fail_waiters(self._closure)
            self._resolve_deadline_waiters()
            self._session_event.set()
            self._schedule_callback(self._start_closing)

    def wait_until_closed(self) -> None:
        # Unlike Thread.join(), this releases the lock of a method that a signal interrupted.
        with self._lock:
            if self.is_running() and not self._is_stopped:
                self._release_count += 1
                self._stop_condition.wait_for(lambda: self._is_stopped, 2 * _CLOSE_TIMEOUT_S)
        self._callback_thread.wait_until_stopped(_CLOSE_TIMEOUT_S)

    def _owns_lock(self) -> bool:
        return bool(self._lock._is_owned())  # type: ignore[attr-defined]

    def _can_yield(self) -> bool:
        """Returns True if the connection's thread can run while this one sleeps."""
        return (
            not self._owns_lock()
            and os.getpid() == self._process_id
            and threading.current_thread() is not self._thread
        )

    def _wait_for_input(self, age_max_s: float) -> None:
        """Lets the connection's thread catch up if computing threads have kept the GIL from it."""
        start_time_s = time.monotonic()
        while (
            self._selector.handled_time_s < start_time_s - age_max_s
            and time.monotonic() < start_time_s + _INPUT_TIMEOUT_S
            and not self._closure
            and self._can_yield()
        ):
            # A loop without input must iterate to show that it has none.
            self._schedule_callback(lambda: None)
            time.sleep(_LOCK_POLL_INTERVAL_S)

    @contextlib.contextmanager
    def _lock_with_priority(self) -> Iterator[None]:
        """Takes the lock ahead of the callers of get_lock(). Only for the connection's thread."""
        self._is_lock_requested = True
        with self._lock:
            self._is_lock_requested = False
            yield

    def _schedule_callback(self, callback: Callable[[], None]) -> None:
        # The event loop may have been closed during a signal handler.
        with contextlib.suppress(RuntimeError):
            self._loop.call_soon_threadsafe(callback)

    def _start_timer(self, delay_s: float, callback: Callable[[], None]) -> None:
        def run_callback() -> None:
            with self._lock_with_priority():
                callback()

        self._loop.call_later(delay_s, run_callback)

    def _resolve_deadline_waiters(self) -> None:
        waiters, self._deadline_waiters = self._deadline_waiters, []
        for future in waiters:
            if self._closure:
                future.set_exception(self._closure)
            else:
                future.set_result(None)

    def _start_closing(self) -> None:
        self._loop.call_later(_CLOSE_TIMEOUT_S, self._close_event.set)
        self._dispatch_events()

    def _fail_connection(self, error: TickarenaError) -> None:
        self.close(error)
        self._close_event.set()

    def _run_thread(self) -> None:
        with asyncio.Runner(loop_factory=lambda: self._loop) as runner:
            runner.run(self._run_until_closed())
        with self._lock_with_priority():
            self._is_stopped = True
            self._stop_condition.notify_all()

    async def _run_until_closed(self) -> None:
        self._dispatch_events()
        rejoin_task = asyncio.create_task(self._refresh_addresses())
        await self._close_event.wait()
        self._resolve_remaining_commands()
        self._callback_thread.request_stop()
        for index in list(self._sockets):
            self._close_socket(index)
        rejoin_task.cancel()

    async def _refresh_addresses(self) -> None:
        """On each request of the core, joins through the link's gateway or else another one."""
        gateway_urls = self.join["gateway_urls"]
        while await self._rejoin_event.wait():
            origins = ["http" + url[2:].removesuffix("/v1/commands") for url in gateway_urls]
            for base_url in dict.fromkeys([self._identity_link.base_url, *origins]):
                link = self._identity_link._replace(base_url=base_url)
                try:
                    join = await asyncio.wrap_future(run_in_thread(partial(request_join, link)))
                except TickarenaError as error:
                    if not self._record_join_error(error):
                        continue
                    self._fail_connection(error)
                    return
                gateway_urls = join["gateway_urls"]
                self._token_rejection_count = 0
                with self._lock_with_priority():
                    self._core.call("set_credentials", *_get_credentials(join))
                self._dispatch_events()
                break
            self._rejoin_event.clear()

    def _record_join_error(self, error: TickarenaError) -> bool:
        """Returns True if `error` of a background join is final."""
        if error.code in KEY_OR_CLOCK_ERROR_CODES:
            self._token_rejection_count += self.get_status() == "connecting"
            return self._token_rejection_count >= _TOKEN_REJECTION_COUNT_MAX
        # Any other error may come from a captive portal or a proxy, or precede a restore.
        return error.code in TOKEN_ERROR_CODES

    def _get_time_ms(self) -> float:
        # Two readings bound the wall clock's lead, so that a preemption between them is no jump.
        earlier, wall_time, now = time.monotonic(), time.time(), time.monotonic()
        jump_s = wall_time - now - self._wall_clock_lead_max
        self._wall_clock_lead_max = wall_time - earlier
        if jump_s > _CLOCK_JUMP_MIN_S:
            self._core.call("on_clock_suspended", now * 1000, jump_s * 1000)
        return now * 1000

    def _dispatch_events(self, now_ms: float | None = None) -> None:
        """Polls the core and handles its events."""
        with self._lock_with_priority():
            if self._close_event.is_set():
                return
            now_ms = now_ms or self._get_time_ms()
            deadline_ms = min(self._core.call("poll", now_ms), now_ms + _POLL_INTERVAL_MAX_MS)
            self._schedule_dispatch(deadline_ms / 1000)
            while event := self._core.call_for_bytes("take_event"):
                header, _, payload = event.partition(b"\n")
                self._handle_event(json.loads(header.decode()), payload)
            if self._closure and self._commands.keys() <= self._saved_ticks.keys():
                self._close_event.set()

    def _schedule_dispatch(self, deadline_s: float) -> None:
        """Keeps an earlier timer, so that a deadline that recedes with each frame costs nothing."""
        if self._timer and self._timer.when() <= deadline_s:
            return
        if self._timer:
            self._timer.cancel()
        self._timer = self._loop.call_at(deadline_s, self._handle_timer)

    def _handle_timer(self) -> None:
        self._timer = None
        self._dispatch_events()

    def _handle_event(self, event: dict[str, Any], payload: bytes) -> None:
        match event["type"]:
            case "connect":
                index, url = event["socket"], payload.decode()
                self._close_socket(index)
                self._sockets[index] = Socket(index, url, self._report_socket_event)
            case "send" if event["socket"] in self._sockets:
                self._sockets[event["socket"]].send_message(payload)
            case "close":
                self._close_socket(event["socket"])
            case "tick":
                self.step_count = event["stepCount"]
                self._handle_tick(parse_tick_info(event))
            case "rejoin":
                self._rejoin_event.set()
            case "deadline":
                self._resolve_deadline_waiters()
            case "participant":
                self.participant_id = event["participantId"]
                self._session_event.set()
            case "acknowledged":
                self._saved_ticks[event["id"]] = event["tick"]
            case "applied" | "refused" | "unresolved":
                self._resolve_command(event["id"], parse_outcome(event, payload))
            case "failed":
                message = payload.decode(errors="replace")
                self._fail_connection(TickarenaError(event["code"], message))

    def _handle_tick(self, info: TickInfo) -> None:
        self._token_rejection_count = 0
        self._tick_waiters.handle_tick(info, time.monotonic())

    def _resolve_command(self, command_id: int, outcome: CommandOutcome) -> None:
        self._saved_ticks.pop(command_id, None)
        if future := self._commands.pop(command_id, None):
            future.set_result(outcome)
        else:
            self._early_outcomes[command_id] = outcome

    def _resolve_remaining_commands(self) -> None:
        for command_id in list(self._commands):
            tick = self._saved_ticks.get(command_id, 0)
            outcome = CommandOutcome("saved" if tick else "unresolved", tick)
            self._resolve_command(command_id, outcome)

    def _report_socket_event(self, socket: Socket, name: str, values: tuple[object, ...]) -> None:
        with self._lock_with_priority():
            if socket.error and not (
                self.socket_error and self.socket_error.code == "bad_certificate"
            ):
                self.socket_error = socket.error
            now_ms = self._get_time_ms()
            self._core.call(name, socket.index, now_ms, *values)
            self._dispatch_events(now_ms)

    def _close_socket(self, index: int) -> None:
        if socket := self._sockets.pop(index, None):
            socket.abort()


_connections: "weakref.WeakSet[Connection]" = weakref.WeakSet()


@atexit.register
def _close_connections() -> None:
    """Delivers the last commands of a program that ends without close()."""
    # A forked process inherits connections without their threads.
    connections = [connection for connection in list(_connections) if connection.is_running()]
    for connection in connections:
        connection.close()
    for connection in connections:
        connection.wait_until_closed()


@cache
def _start_exit_thread(_process_id: int) -> None:
    """A forked child of multiprocessing runs no atexit function, but waits for its threads."""
    threading.Thread(target=_close_after_threads, name=_EXIT_THREAD_NAME, daemon=False).start()


def _close_after_threads() -> None:
    threading.main_thread().join()
    while threads := [
        thread
        for thread in threading.enumerate()
        if not thread.daemon and thread.name != _EXIT_THREAD_NAME and thread.is_alive()
    ]:
        threads[0].join()
    _close_connections()


def parse_tick_info(event: dict[str, Any]) -> TickInfo:
    return TickInfo(event["tick"], event["stateHash"], event["viewHash"], event["generation"])


def parse_outcome(event: dict[str, Any], payload: bytes) -> CommandOutcome:
    if event["type"] == "refused":
        message = payload.decode(errors="replace")
        return CommandOutcome("refused", code=event["code"], message=message)
    if event["type"] == "unresolved":
        return CommandOutcome("unresolved", code="outcome_unknown")
    if "status" not in event:
        return CommandOutcome("saved", event["tick"])
    if event["status"] == "ok":
        return CommandOutcome("applied", event["tick"], event["value"])
    return CommandOutcome("failed", event["tick"], code=event["status"])
