"""Values in SI units. The y axis points up and angles are counterclockwise radians."""

import math
from typing import Literal, NamedTuple

TICKS_PER_SECOND = 60

BodyKind = Literal["static", "kinematic", "dynamic", "rover"]
Shape = Literal["circle", "box", "polygon"]
JointKind = Literal["distance", "spring", "revolute", "prismatic", "weld"]


class TickarenaError(Exception):
    """`code` is a stable name such as "token_expired"."""

    #: After a creation, fork or score correction: the key that makes another call its repetition.
    idempotency_key: str | None = None

    def __init__(self, code: str, message: str) -> None:
        super().__init__(f"{code}: {message}")
        self.code = code
        self.message = message

    def __reduce__(self) -> tuple[object, ...]:
        """A process pool pickles the error, which by default passes only the text to __init__."""
        return type(self), (self.code, self.message), self.__dict__


class Vector(NamedTuple):
    x: float
    y: float


class TickInfo(NamedTuple):
    tick: int
    state_hash: str
    view_hash: str
    #: Increases at a restore or forced recovery, after which `tick` may repeat earlier numbers.
    generation: int = 0


class ArenaProperties(NamedTuple):
    is_paused: bool
    is_spawn_locked: bool
    gravity: Vector
    bounds_min: Vector
    bounds_max: Vector


class Body(NamedTuple):
    """The pose is within 4 mm and 0.5 degrees of the exact state."""

    id: int
    kind: BodyKind
    shape: Shape
    owner_id: int
    x: float
    y: float
    angle: float
    width: float
    height: float
    vertices: tuple[Vector, ...]


class Joint(NamedTuple):
    id: int
    kind: JointKind
    owner_id: int
    body_a: int
    body_b: int
    anchor_a: Vector
    anchor_b: Vector


class BodyDetails(NamedTuple):
    """`name` is that in the scene, or empty. `mass` is 0 unless the body is dynamic."""

    id: int
    name: str
    mass: float


class JointDetails(NamedTuple):
    """`position` is an angle (revolute, weld), a travel (prismatic) or else a length."""

    id: int
    body_a: int
    body_b: int
    position: float
    zero_angle: float


class ObjectDetails(NamedTuple):
    tick: int
    bodies: list[BodyDetails]
    joints: list[JointDetails]


class RayHit(NamedTuple):
    body_id: int
    distance: float


class SensorReading(NamedTuple):
    """The exact state of this participant's rover after `tick`; velocities are in the world frame.

    `ranges` has one entry per angle. A ray that hits nothing has `body_id` 0 and `range_max`.
    """

    tick: int
    rover_id: int
    x: float
    y: float
    angle: float
    velocity_x: float
    velocity_y: float
    angular_velocity: float
    ranges: tuple[RayHit, ...]


class Measurement(NamedTuple):
    """The exact state of a body after `tick`. `potential_energy` is relative to the origin.

    `time` is simulated time, which does not advance in the ticks that have `is_paused`. That is
    None, for unknown, in a paused starting state of engine version 1 or 2.
    """

    tick: int
    body_id: int
    x: float
    y: float
    angle: float
    velocity_x: float
    velocity_y: float
    angular_velocity: float
    kinetic_energy: float
    potential_energy: float
    time: float
    mass: float
    owner_id: int
    is_paused: bool | None
    body_name: str
    experiment_name: str
    #: See Replay.participant_names.
    owner_name: str = ""

    @property
    def speed(self) -> float:
        return math.hypot(self.velocity_x, self.velocity_y)


class CommandOutcome(NamedTuple):
    """The final outcome of a command.

    applied: carried out at `tick`; `id` is the created or claimed body or joint, or 0.
    failed: saved at `tick`, where it changed nothing because of `code`.
    saved: saved at `tick`, but this client did not see the frame that holds the result.
    refused: never applied; see `code` and `message`.
    unresolved: the client closed first or, with `code` "outcome_unknown", a restore or forced
        recovery replaced the history.
    """

    status: Literal["applied", "failed", "saved", "refused", "unresolved"]
    tick: int = 0
    #: None unless applied, since a later command would take 0 for the rover.
    id: int | None = None
    code: str = ""
    message: str = ""
