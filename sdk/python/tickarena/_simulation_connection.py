"""Gives a Participant the commands and queries of src/client/binding/simulation_binding.hpp."""

import json
from array import array
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from typing import Any, TypeVar

from ._connection import parse_outcome, parse_tick_info
from ._core import Core
from ._http import Link
from ._threads import SignalSafeFuture
from .types import CommandOutcome, TickarenaError, TickInfo

# No scheduled command can end a wait later than this.
_STALLED_TICK_COUNT_MAX = 121
# Python handles signals only between two calls.
_CALL_TICK_COUNT_MAX = 60

_Value = TypeVar("_Value")


class _SteppingFuture(SignalSafeFuture[CommandOutcome]):
    def __init__(self, connection: "SimulationConnection") -> None:
        super().__init__()
        self._connection = connection

    def result(self, timeout: float | None = None) -> CommandOutcome:
        self._connection.step_until(self.done)
        return super().result()

    def exception(self, timeout: float | None = None) -> None:
        self.result()


class SimulationConnection:
    """Not thread-safe."""

    participant_id = 1

    def __init__(self, scene: object, input_delay_ticks: int, claims_rover: bool) -> None:
        self.join: dict[str, Any] = {
            "arena_id": 0,
            "arena_name": "Simulation",
            "role": "student",
            "token": "",
        }
        self.has_sensors = False
        self._is_closed = False
        self._commands: dict[int, Future[CommandOutcome]] = {}
        self._tick_event: dict[str, Any] | None = None
        self._core = Core("create_simulation")
        if isinstance(scene, bytes):
            data = scene
        else:
            data = (scene if isinstance(scene, str) else json.dumps(scene)).encode()
        options = (isinstance(scene, bytes), input_delay_ticks, claims_rover)
        self._core.call_or_raise("load_scene", *options, data, len(data))

    @property
    def tick_info(self) -> TickInfo:
        return parse_tick_info(self._get_tick_event())

    @property
    def step_count(self) -> int:
        return int(self._get_tick_event()["stepCount"])

    def get_status(self) -> str:
        return "closed" if self._is_closed else "live"

    def get_identity_link(self) -> Link:
        raise TickarenaError("not_found", "fetch_details() needs a live arena")

    def run_query(self, name: str, *values: float) -> Sequence[float]:
        return self._core.call_for_numbers(name, *values)

    def read_one_tick(self, read: Callable[[], _Value]) -> _Value:
        return read()

    def submit_command(self, text: str, tick: int) -> "Future[CommandOutcome]":
        future = _SteppingFuture(self)
        if self._is_closed:
            message = "the simulation is closed"
            future.set_result(CommandOutcome("refused", code="unavailable", message=message))
        else:
            self._commands[int(self._core.call("submit_command", 0, text.encode(), tick))] = future
        return future

    def set_sensors(self, angles: Sequence[float] | None, range_max: float = 0) -> None:
        if angles is None:
            self._core.call("disable_sensors")
        else:
            data = array("d", angles).tobytes()
            self._core.call_or_raise("enable_sensors", range_max, data, len(data))
        self.has_sensors = angles is not None

    def close(self) -> None:
        self._is_closed = True
        for command_id in list(self._commands):
            self._resolve_command(command_id, CommandOutcome("unresolved"))

    def wait_until_closed(self) -> None:
        """A simulation has no thread to wait for."""

    def run_ticks(self, tick_count: int) -> None:
        for start in range(0, tick_count, _CALL_TICK_COUNT_MAX):
            self.change_world("step_simulation", min(tick_count - start, _CALL_TICK_COUNT_MAX))

    def change_world(self, name: str, *values: int) -> None:
        if self._is_closed:
            raise TickarenaError("unavailable", "the simulation is closed")
        self._tick_event = None
        self._core.call(name, *values)
        self._dispatch_events()

    def step_until(self, is_done: Callable[[], object], needs_rover: bool = False) -> None:
        """Raises instead of stepping forever in a paused world, or without a needed rover."""
        self._dispatch_events()
        stalled_count = 0
        while not is_done():
            step_count = self.step_count
            self.run_ticks(1)
            stalled_count = stalled_count + 1 if needs_rover or self.step_count == step_count else 0
            if stalled_count > _STALLED_TICK_COUNT_MAX:
                cause = "there is no rover" if needs_rover else "the world is paused"
                raise TickarenaError("conflict", f"this wait would never end, because {cause}")

    def _get_tick_event(self) -> dict[str, Any]:
        self._tick_event = self._tick_event or json.loads(self._core.run_query("get_tick_event"))
        return self._tick_event

    def _dispatch_events(self) -> None:
        # Each event of a simulation is the outcome of a command. It is removed last, so that a
        # KeyboardInterrupt loses none.
        while self._commands and (event := self._core.call_for_bytes("peek_event")):
            header, _, payload = event.partition(b"\n")
            fields = json.loads(header.decode())
            self._resolve_command(fields["id"], parse_outcome(fields, payload))
            # A done callback that waits has already removed the event.
            if self._core.call_for_bytes("peek_event") == event:
                self._core.call("take_event")

    def _resolve_command(self, command_id: int, outcome: CommandOutcome) -> None:
        # A KeyboardInterrupt may have ended submit_command(), or an earlier call of this method.
        if (future := self._commands.get(command_id)) and not future.done():
            future.set_result(outcome)
        self._commands.pop(command_id, None)
