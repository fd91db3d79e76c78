"""An arena without a cluster, on the same C++ world."""

from concurrent.futures import Future
from typing import Any

from ._participant import Participant
from ._simulation_connection import SimulationConnection
from .types import CommandOutcome, SensorReading, TickInfo


class Simulation(Participant["Future[CommandOutcome]"]):
    """Has the API of Arena. Time passes only in step(), in the waits and in a future's result().

    The same commands at the same ticks give the same hashes as in a live arena whose participant 1
    sends them. Not thread-safe.
    """

    _connection: SimulationConnection

    def __init__(
        self,
        scene: dict[str, Any] | str | bytes,
        *,
        input_delay_ticks: int = 1,
        claims_rover: bool = True,
    ) -> None:
        """`scene` is a scene document, the text of a scene file, or the result of Api.get_scene().

        A command is applied `input_delay_ticks` after the view's tick. `claims_rover` starts with
        a rover and, in a match, in a running round.
        """
        super().__init__(SimulationConnection(scene, input_delay_ticks, claims_rover))

    def __enter__(self) -> "Simulation":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def step(self, tick_count: int = 1) -> None:
        self._connection.run_ticks(tick_count)

    def reset(self) -> None:
        """Returns to the initial state, with a higher `generation`."""
        self._connection.change_world("reset_simulation")

    def wait_for_tick(self, tick_count: int = 1, timeout_s: float | None = None) -> TickInfo:
        self.step(tick_count)
        return self.tick_info

    def wait_for_steps(self, step_count: int = 1, timeout_s: float | None = None) -> TickInfo:
        end_count = self.step_count + step_count
        self.step(step_count)
        self._connection.step_until(lambda: self.step_count >= end_count)
        return self.tick_info

    def wait_for_input_deadline(self) -> None:
        self.wait_for_tick(2)

    def wait_for_reading(
        self, tick_count: int = 1, timeout_s: float | None = None
    ) -> SensorReading:
        self.step(tick_count)
        while not (reading := self._require_reading()):
            self._connection.step_until(self.get_rover, needs_rover=True)
        return reading

    def _wrap_future(self, future: "Future[CommandOutcome]") -> "Future[CommandOutcome]":
        return future
