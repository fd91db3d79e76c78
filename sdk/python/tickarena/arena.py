"""The blocking and the asyncio client."""

import asyncio
import contextlib
import time
from concurrent.futures import Future
from functools import partial

from ._connection import Connection
from ._http import parse_link, request_join, retry_request
from ._identity import join_with_stored_identity
from ._participant import Participant, is_inconclusive
from ._threads import run_in_thread
from .types import CommandOutcome, SensorReading, TickarenaError, TickInfo


class Arena(Participant["Future[CommandOutcome]"]):
    """A blocking client. Call result() on a command's future to wait for its outcome."""

    _connection: Connection

    def __enter__(self) -> "Arena":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def wait_for_tick(self, tick_count: int = 1, timeout_s: float | None = None) -> TickInfo:
        """Blocks until the view has advanced. Raises TickarenaError once the client is closed."""
        future = self._connection.wait_for_tick(tick_count)
        try:
            return future.result(self._connection.release_lock_for(future, timeout_s))
        except TimeoutError:
            self._connection.skip_catch_up(future)
        return future.result(0)

    def wait_for_steps(self, step_count: int = 1, timeout_s: float | None = None) -> TickInfo:
        """As wait_for_tick(), but in simulated time: the ticks of a pause do not count."""
        deadline = None if timeout_s is None else time.monotonic() + timeout_s
        target_count = self._connection.step_count + step_count
        info = self.wait_for_tick(step_count, timeout_s)
        while (remaining_count := target_count - self._connection.step_count) > 0:
            info = self.wait_for_tick(
                remaining_count, None if deadline is None else deadline - time.monotonic()
            )
        return info

    def wait_for_input_deadline(self) -> None:
        """Blocks until the last moment at which a command still reaches a tick.

        Returns at most 30 times per second. Raises TickarenaError once the client is closed.
        """
        future = self._connection.wait_for_input_deadline()
        future.result(self._connection.release_lock_for(future, None))

    def wait_for_reading(
        self, tick_count: int = 1, timeout_s: float | None = None
    ) -> SensorReading:
        """Blocks for `tick_count` ticks, and then until get_reading() has a result."""
        deadline = None if timeout_s is None else time.monotonic() + timeout_s
        self.wait_for_tick(tick_count, timeout_s)
        while not (reading := self._require_reading()):
            self.wait_for_tick(1, None if deadline is None else deadline - time.monotonic())
        return reading

    def _wrap_future(self, future: "Future[CommandOutcome]") -> "Future[CommandOutcome]":
        return future


class AsyncArena(Participant["asyncio.Future[CommandOutcome]"]):
    """An asyncio client. Await a command to get its outcome."""

    _connection: Connection

    async def __aenter__(self) -> "AsyncArena":
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()
        await asyncio.wrap_future(run_in_thread(self._connection.wait_until_closed))

    def close(self) -> None:
        """Returns at once. Earlier commands are still delivered, for up to 5 s."""
        self._connection.close()

    async def wait_for_tick(self, tick_count: int = 1) -> TickInfo:
        """Waits until the view has advanced. Raises TickarenaError once the client is closed."""
        return await asyncio.wrap_future(self._connection.wait_for_tick(tick_count))

    async def wait_for_steps(self, step_count: int = 1) -> TickInfo:
        """As wait_for_tick(), but in simulated time: the ticks of a pause do not count."""
        target_count = self._connection.step_count + step_count
        info = await self.wait_for_tick(step_count)
        while (remaining_count := target_count - self._connection.step_count) > 0:
            info = await self.wait_for_tick(remaining_count)
        return info

    async def wait_for_input_deadline(self) -> None:
        """As Arena.wait_for_input_deadline()."""
        await asyncio.wrap_future(self._connection.wait_for_input_deadline())

    async def wait_for_reading(self, tick_count: int = 1) -> SensorReading:
        """Waits for `tick_count` ticks, and then until get_reading() has a result."""
        await self.wait_for_tick(tick_count)
        while not (reading := self._require_reading()):
            await self.wait_for_tick()
        return reading

    def _send_command(self, name: str, /, **fields: object) -> "asyncio.Future[CommandOutcome]":
        # In a thread without an event loop, this raises before the command is sent.
        asyncio.get_event_loop()
        return super()._send_command(name, **fields)

    def _wrap_future(self, future: "Future[CommandOutcome]") -> "asyncio.Future[CommandOutcome]":
        loop = asyncio.get_event_loop()
        outcome: asyncio.Future[CommandOutcome] = loop.create_future()

        def copy_result() -> None:
            if not outcome.done():
                outcome.set_result(future.result())

        def notify_loop(_future: object) -> None:
            # A command that nobody awaits may outlive the event loop.
            with contextlib.suppress(RuntimeError):
                loop.call_soon_threadsafe(copy_result)

        future.add_done_callback(notify_loop)
        return outcome


def join_arena(
    link: str,
    *,
    name: str | None = None,
    identity_token: str | None = None,
    claims_rover: bool | None = None,
    timeout_s: float = 15,
) -> Arena:
    """Joins the arena of a share link, and returns once the view holds its first tick.

    `name` is shown in the teacher's roster. A user account that joins with the same link and name
    again is the same participant. By default a student also claims a rover. Raises TickarenaError.
    """
    return Arena(_open_connection(link, name, identity_token, claims_rover, timeout_s))


async def join_arena_async(
    link: str,
    *,
    name: str | None = None,
    identity_token: str | None = None,
    claims_rover: bool | None = None,
    timeout_s: float = 15,
) -> AsyncArena:
    """As join_arena()."""
    arguments = (link, name, identity_token, claims_rover, timeout_s)
    future = run_in_thread(partial(_open_connection, *arguments))
    try:
        connection: Connection = await asyncio.wrap_future(future)
        return AsyncArena(connection)
    except asyncio.CancelledError:
        future.add_done_callback(lambda _: None if future.exception() else future.result().close())
        raise


def _open_connection(
    link: str,
    name: str | None,
    identity_token: str | None,
    claims_rover: bool | None,
    timeout_s: float,
) -> Connection:
    deadline = time.monotonic() + timeout_s
    parsed_link = parse_link(link)
    parsed_link = parsed_link._replace(token=identity_token or parsed_link.token)
    if name and not identity_token:
        request = partial(join_with_stored_identity, parsed_link, name)
    else:
        request = partial(request_join, parsed_link, name)
    try:
        # The timeout of a socket bounds neither a name lookup nor a slow response.
        join = run_in_thread(lambda: retry_request(request, deadline)).result(timeout_s)
    except TimeoutError:
        message = f"no response of {parsed_link.base_url} after timeout_s={timeout_s}"
        raise TickarenaError("timeout", message) from None
    if claims_rover is None:
        claims_rover = join["role"] == "student"
    connection = Connection(parsed_link.base_url, join)
    try:
        connection.wait_for_tick(1).result(deadline - time.monotonic())
        connection.wait_for_session(deadline - time.monotonic())
        # Claiming is idempotent, so it is simply repeated after a failover or a suspension.
        while claims_rover:
            outcome = connection.submit_command("claim_rover", 0).result(
                deadline - time.monotonic()
            )
            if outcome.status == "failed":
                connection.close()
                message = f"participant_id={connection.participant_id} got no rover"
                raise TickarenaError(outcome.code, f"{message} at tick={outcome.tick}")
            if not is_inconclusive(outcome) or connection.run_query("get_body", 0):
                break
            connection.wait_for_tick(30).result(deadline - time.monotonic())
        connection.wait_for_session(0)
    except TimeoutError:
        message = f"status={connection.get_status()} after timeout_s={timeout_s}"
        connection.close()
        cause = connection.socket_error
        code = cause.code if cause and cause.code == "bad_certificate" else "timeout"
        raise TickarenaError(code, f"{message}: {cause.message}" if cause else message) from None
    return connection
