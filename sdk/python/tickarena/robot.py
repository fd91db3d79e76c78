"""The beginner's API. It mirrors sdk/typescript/src/robot.ts; the C++ core steers the moves."""

import math
from typing import Any

from ._participant import is_inconclusive
from .arena import Arena
from .simulation import Simulation
from .types import TICKS_PER_SECOND, Body, TickarenaError

# By the bits red, green and blue, each set if that channel is at least half of its maximum.
_COLOR_NAMES = "black blue green cyan red magenta yellow white".split()
_WHEEL_SPEED_MAX = 10
# 20 commands per second; the limit is 30.
_COMMAND_INTERVAL_STEPS = 3
# The C++ core renews the drive. A rover whose client has gone stops driving after this time.
_DRIVE_DURATION_TICKS = 40
# After this many reads in a row, one waits for a step, so that a polling loop lets time pass.
_READ_COUNT_MAX = 16


class Robot:
    """Distances are in meters, angles in counterclockwise degrees, times in simulated seconds."""

    def __init__(self, arena: Arena | Simulation) -> None:
        self._arena = arena
        # These count toward a following wait: the steps of set_wheel_speeds(), or a rounding error.
        self._credited_step_count = 0.0
        self._read_count = 0

    def drive_distance(self, distance: float, speed: float | None = None) -> bool:
        """Drives straight, backward if negative, and stops. False if blocked or interrupted."""
        return self._move_rover(speed, distance=distance)

    def turn_degrees(self, degrees: float, speed: float | None = None) -> bool:
        """Turns on the spot, to the left if positive. `speed` is in degrees per second."""
        return self._move_rover(speed, degrees=degrees)

    def turn_to_heading(self, heading: float, speed: float | None = None) -> bool:
        """Turns the shorter way until get_heading() is `heading`."""
        return self._move_rover(speed, heading=heading)

    def set_wheel_speeds(self, left: float, right: float) -> None:
        """The wheels keep these speeds, in m/s, until the rover's next drive or move."""
        for name, speed in (("left", left), ("right", right)):
            if not abs(speed) <= _WHEEL_SPEED_MAX:
                message = f"{name}={speed} must be from -{_WHEEL_SPEED_MAX} to {_WHEEL_SPEED_MAX}"
                raise TickarenaError("invalid_argument", message)
        self._send_drive(left, right, is_repeated=True)

    def stop_wheels(self) -> None:
        self._send_drive(0, 0, is_repeated=False)

    def wait_seconds(self, seconds: float) -> None:
        exact_count = max(seconds, 0) * TICKS_PER_SECOND - self._credited_step_count
        step_count = max(math.floor(exact_count + 0.5), 0)
        if step_count > 0:
            self._wait_for_steps(step_count)
        else:
            self._count_read()
        self._credited_step_count = step_count - exact_count

    def measure_distance(self, degrees: float = 0) -> float:
        """From the rover's center to the next body, at `degrees` from its heading; at most 100."""
        self._count_read()
        return self._arena.measure_range(math.radians(degrees))

    def read_floor_color(self, sensor: int = 1) -> str:
        """Returns a name such as "white", or "none". The scene's sensors count from 1."""
        self._count_read()
        colors = self._arena.get_floor_colors()
        if sensor not in range(1, len(colors) + 1):
            message = f"sensor={sensor} is not one of this rover's {len(colors)} floor sensors"
            raise TickarenaError("invalid_argument", message)
        if (color := colors[int(sensor) - 1]) is None:
            return "none"
        red, green, blue = (digit >= "8" for digit in color[1::2])
        return _COLOR_NAMES[4 * red + 2 * green + blue]

    def get_x(self) -> float:
        return self._read_rover().x

    def get_y(self) -> float:
        return self._read_rover().y

    def get_heading(self) -> float:
        """From -180 to 180. 0 is to the right, and 90 is up."""
        return math.degrees(self._read_rover().angle)

    def close_gripper(self) -> bool:
        """Returns whether the gripper holds a body."""
        self._set_gripper(True)
        return bool(self._find_player().get("held_body_id"))

    def open_gripper(self) -> None:
        self._set_gripper(False)

    def is_playing(self) -> bool:
        """Whether this rover plays in a running round. Always true in a scene without a match."""
        self._count_read()
        scoreboard = self._arena.get_scoreboard()
        return not scoreboard or (
            scoreboard["phase"] == "running" and self._find_player().get("status") == "playing"
        )

    def wait_for_round(self) -> None:
        while not self.is_playing():
            self._wait_for_steps(1)

    def _send_drive(self, left: float, right: float, is_repeated: bool) -> None:
        self._arena.drive(left, right, _DRIVE_DURATION_TICKS, is_repeated=is_repeated)
        self._wait_for_steps(_COMMAND_INTERVAL_STEPS)
        self._credited_step_count = _COMMAND_INTERVAL_STEPS

    def _move_rover(self, speed: float | None, **fields: float) -> bool:
        self._credited_step_count = self._read_count = 0
        if speed is not None:
            fields["speed"] = speed
        outcome = self._arena.move_rover(**fields).result()
        if outcome.status == "refused":
            raise TickarenaError(outcome.code, outcome.message)
        if outcome.status != "applied":
            # A loop of moves that fail at once stays below the limit of commands.
            self._wait_for_steps(_COMMAND_INTERVAL_STEPS)
        return outcome.status == "applied"

    def _set_gripper(self, is_closed: bool) -> None:
        """Repeats the command until the world has carried it out or declined it."""
        while True:
            self._wait_for_steps(_COMMAND_INTERVAL_STEPS)
            outcome = self._arena.set_gripper(is_closed).result()
            if not is_inconclusive(outcome):
                break
        if outcome.status == "refused":
            raise TickarenaError(outcome.code, outcome.message)

    def _find_player(self) -> dict[str, Any]:
        players = (self._arena.get_scoreboard() or {}).get("players", [])
        for player in players:
            if player["participant_id"] == self._arena.participant_id:
                if not player["is_inherited"]:
                    return dict(player)
        return {}

    def _read_rover(self) -> Body:
        self._count_read()
        if not (rover := self._arena.get_rover()):
            raise TickarenaError("not_found", "this participant has no rover")
        return rover

    def _count_read(self) -> None:
        self._read_count += 1
        if self._read_count > _READ_COUNT_MAX:
            self._wait_for_steps(1)

    def _wait_for_steps(self, step_count: int) -> None:
        self._credited_step_count = self._read_count = 0
        self._arena.wait_for_steps(step_count)
