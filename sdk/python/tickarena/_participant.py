"""The queries and commands that both clients and a simulation share."""

import math
import time
from abc import abstractmethod
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from typing import Generic, TypeVar

from ._connection import Connection
from ._http import RETRYABLE_CODES, parse_json, retry_request, send_request
from ._simulation_connection import SimulationConnection
from ._world_view import QueryResult, WorldView
from .types import (
    Body,
    BodyDetails,
    CommandOutcome,
    JointDetails,
    JointKind,
    ObjectDetails,
    RayHit,
    SensorReading,
    Shape,
    TickarenaError,
    TickInfo,
)

_Outcome = TypeVar("_Outcome")

# Long enough to bridge commands that are sent 10 times per second.
_DEFAULT_DURATION_TICKS = 15
_DETAILS_TIMEOUT_S = 15


def is_inconclusive(outcome: CommandOutcome) -> bool:
    """Returns True if an idempotent command with this outcome should be sent again."""
    if outcome.status == "refused":
        return outcome.code in RETRYABLE_CODES or outcome.code in ("suspended", "tick_closed")
    return outcome.status in ("saved", "unresolved")


def _format_field(name: str, value: object) -> str:
    """Formats a field for src/client/binding/command_parser.hpp, which validates it."""
    if type(value) in (int, float):
        return f"{name}={value}"
    if name == "vertices" and isinstance(value, Sequence):
        return " ".join(_format_field("vertex", vertex) for vertex in value)
    if isinstance(value, (tuple, list)):
        x, y = value
        return f"{_format_field(f'{name}_x', x)} {_format_field(f'{name}_y', y)}"
    is_id = name.endswith("_id") or name in ("body_a", "body_b")
    text = str(int(value) if isinstance(value, bool) and not is_id else value)
    return f"{name}={text}".replace(" ", "_").replace("\0", "_")


class Participant(WorldView, Generic[_Outcome]):
    """Each query reads the newest tick. Each command is sent at once and returns a future.

    A command's `tick` names the tick at which to apply it, up to 2 s ahead. Vectors are pairs, and
    body id 0 is the rover.
    """

    def __init__(self, connection: Connection | SimulationConnection) -> None:
        self._connection = connection
        self.id: int = connection.join["arena_id"]
        self.name: str = connection.join["arena_name"]
        self.role: str = connection.join["role"]
        #: Join with this token to be the same participant again.
        self.identity_token: str = connection.join["token"]

    @property
    def status(self) -> str:
        """connecting, full, waiting, live, stale, paused, overloaded, suspended or closed."""
        return self._connection.get_status()

    @property
    def tick_info(self) -> TickInfo:
        return self._connection.tick_info

    @property
    def step_count(self) -> int:
        """The ticks since the join in which the world stepped: simulated time."""
        return self._connection.step_count

    @property
    def participant_id(self) -> int:
        return self._connection.participant_id

    def close(self) -> None:
        """Waits for up to 5 s until each earlier command is saved or refused."""
        self._connection.close()
        self._connection.wait_until_closed()

    def get_rover(self) -> Body | None:
        return self.get_body(0)

    def measure_range(self, angle: float = 0, range_max: float = 100) -> float:
        """Returns the distance from the rover's center to a body at `angle` from its heading."""
        for name, value in (("angle", angle), ("range_max", range_max)):
            if math.isnan(value):
                raise TickarenaError("invalid_argument", f"{name}={value} must be a number")

        def read_range() -> float:
            if not (rover := self.get_rover()):
                return range_max
            hit = self.cast_ray((rover.x, rover.y), rover.angle + angle, range_max, rover.id)
            return hit.distance if hit else range_max

        return self._read_one_tick(read_range)

    def fetch_details(self) -> ObjectDetails:
        """Asks a server for names, masses and joint positions. Too slow for every tick."""
        link, path = self._connection.get_identity_link(), f"/v1/arenas/{self.id}/objects"
        deadline = time.monotonic() + _DETAILS_TIMEOUT_S
        details = parse_json(retry_request(lambda: send_request(link, "GET", path), deadline))
        return ObjectDetails(
            details["tick"],
            [BodyDetails._make(map(body.get, BodyDetails._fields)) for body in details["bodies"]],
            [
                JointDetails._make(map(joint.get, JointDetails._fields))
                for joint in details["joints"]
            ],
        )

    def enable_sensors(self, angles: Sequence[float] = (), range_max: float = 10) -> None:
        """Starts exact readings of the rover at every tick, with a ray at each of up to 16 angles.

        The angles are counterclockwise from the rover's heading. `range_max` is at most 100 m.
        """
        self._connection.set_sensors(angles, range_max)

    def disable_sensors(self) -> None:
        self._connection.set_sensors(None)

    def get_reading(self) -> SensorReading | None:
        """Returns None without a rover, or if the reading is over 6 ticks older than the view."""
        if not (row := self._run_query("get_reading")):
            return None
        tick, rover_id, x, y, angle, velocity_x, velocity_y, angular_velocity, *rays = row
        ranges = tuple(map(RayHit._make, zip(map(int, rays[::2]), rays[1::2])))
        velocities = (velocity_x, velocity_y, angular_velocity)
        return SensorReading(int(tick), int(rover_id), x, y, angle, *velocities, ranges)

    def claim_rover(self, tick: int = 0) -> _Outcome:
        return self._send_command("claim_rover", tick=tick)

    def drive(
        self,
        left: float,
        right: float,
        duration_ticks: int = _DEFAULT_DURATION_TICKS,
        **fields: object,
    ) -> _Outcome:
        """Holds the wheel speeds, in m/s."""
        return self._send_command(
            "drive", left=left, right=right, duration_ticks=duration_ticks, **fields
        )

    def move_rover(self, **fields: float) -> _Outcome:
        """Drives `distance`, or turns by `degrees` or to `heading`, at `speed`, and stops.

        The outcome follows the end: "failed" with the code "blocked", or "interrupted" by another
        drive or move, a reset or a return to the start.
        """
        return self._send_command("move", **fields)

    def apply_force(
        self,
        x: float,
        y: float,
        duration_ticks: int = _DEFAULT_DURATION_TICKS,
        **fields: object,
    ) -> _Outcome:
        """Holds a force in the world's frame, and `torque`, on the rover or on `body_id`."""
        return self._send_command("force", x=x, y=y, duration_ticks=duration_ticks, **fields)

    def drag_body(
        self,
        x: float,
        y: float,
        duration_ticks: int = _DEFAULT_DURATION_TICKS,
        **fields: object,
    ) -> _Outcome:
        """Steers the rover or `body_id` to a point, whatever its mass. A zero force releases it."""
        return self._send_command("drag", x=x, y=y, duration_ticks=duration_ticks, **fields)

    def spawn_body(self, shape: Shape, x: float, y: float, **fields: object) -> _Outcome:
        """A circle needs `radius`, a box `width` and `height`, and a polygon `vertices`.

        Optional: `angle`, `velocity`, `angular_velocity`, `density`, `friction`, `restitution` and,
        for a teacher, `kind`.
        """
        return self._send_command("spawn", shape=shape, x=x, y=y, **fields)

    def create_joint(self, kind: JointKind, body_a: int, body_b: int, **fields: object) -> _Outcome:
        """Optional: `anchor_a` and `anchor_b`; `length` for a distance or spring joint; `frequency`
        and `damping_ratio` for a spring; `axis_angle` for a prismatic joint; and `lower_limit`,
        `upper_limit`, `motor_speed` and `motor_force_max` for a revolute or prismatic one.
        """
        return self._send_command("joint", kind=kind, body_a=body_a, body_b=body_b, **fields)

    def remove_body(self, body_id: int, tick: int = 0) -> _Outcome:
        return self._send_command("remove_body", body_id=body_id, tick=tick)

    def remove_joint(self, joint_id: int, tick: int = 0) -> _Outcome:
        return self._send_command("remove_joint", joint_id=joint_id, tick=tick)

    def return_rover(self, body_id: int = 0, tick: int = 0) -> _Outcome:
        """Puts the rover at its start, at rest and without joints. A teacher may name any rover."""
        return self._send_command("return_rover", body_id=body_id, tick=tick)

    def set_motor(self, joint_id: int, **fields: float) -> _Outcome:
        """Runs a motor at `speed`, or moves it to `target` at up to `speed` (default 1).

        `force_max` replaces the joint's `motor_force_max`.
        """
        return self._send_command("set_motor", joint_id=joint_id, **fields)

    def get_floor_colors(self) -> list[str | None]:
        """Returns the `#rrggbb` below each floor sensor of the rover; None for the bare floor."""
        return self._run_json_query("get_floor_colors") or []

    def set_gripper(self, is_closed: bool, tick: int = 0) -> _Outcome:
        """Holds the nearest body within the gripper's reach, or releases it."""
        return self._send_command("set_gripper", is_closed=is_closed, tick=tick)

    # The commands below need the teacher role.

    def start_round(self, tick: int = 0) -> _Outcome:
        return self._send_command("start_round", tick=tick)

    def end_round(self, tick: int = 0) -> _Outcome:
        return self._send_command("end_round", tick=tick)

    def set_paused(self, is_paused: bool, tick: int = 0) -> _Outcome:
        return self._send_command("set_paused", is_paused=is_paused, tick=tick)

    def step_once(self, tick: int = 0) -> _Outcome:
        return self._send_command("single_step", tick=tick)

    def reset_world(self, tick: int = 0) -> _Outcome:
        return self._send_command("reset", tick=tick)

    def set_spawn_locked(self, is_locked: bool, tick: int = 0) -> _Outcome:
        return self._send_command("set_spawn_locked", is_locked=is_locked, tick=tick)

    def remove_participant(
        self, participant_id: int, is_blocked: bool = True, tick: int = 0
    ) -> _Outcome:
        return self._send_command(
            "remove_participant", participant_id=participant_id, is_blocked=is_blocked, tick=tick
        )

    def set_permissions(self, **fields: int) -> _Outcome:
        """Changes the named permissions, and keeps the others.

        They are `can_move_unowned`, `can_move_others`, `can_remove_others`, `is_drive_only`,
        `body_quota` and `joint_quota`.
        """
        return self._send_command("set_permissions", **fields)

    def _read_one_tick(self, read: Callable[[], QueryResult]) -> QueryResult:
        return self._connection.read_one_tick(read)

    def _run_query(self, name: str, *values: float) -> Sequence[float]:
        return self._connection.run_query(name, *values)

    def _require_reading(self) -> SensorReading | None:
        """As get_reading(), but raises TickarenaError if no reading can ever arrive."""
        if not self._connection.has_sensors:
            raise TickarenaError("invalid_argument", "wait_for_reading() needs enable_sensors()")
        return self.get_reading()

    @abstractmethod
    def _wrap_future(self, future: "Future[CommandOutcome]") -> _Outcome:
        ...

    def _send_command(self, name: str, /, **fields: object) -> _Outcome:
        tick = fields.pop("tick", 0)
        if not isinstance(tick, int):
            raise TypeError(f"tick={tick!r} must be an integer")
        text = " ".join([name, *(_format_field(*field) for field in fields.items())])
        return self._wrap_future(self._connection.submit_command(text, tick))
