"""The queries that a live client and a replay share."""

import json
import math
from abc import ABC, abstractmethod
from array import array
from collections.abc import Callable, Iterator, Sequence
from typing import Any, NoReturn, TypeVar, cast, get_args

from .match_types import JsonObject
from .types import (
    ArenaProperties,
    Body,
    BodyKind,
    Joint,
    JointDetails,
    JointKind,
    RayHit,
    Shape,
    Vector,
)

_Point = tuple[float, float]
QueryResult = TypeVar("QueryResult")

_BODY_KINDS = get_args(BodyKind)
_SHAPES = get_args(Shape)
_JOINT_KINDS = get_args(JointKind)
# The layouts are those of src/client/binding/view_queries.hpp.
_BODY_COLUMN_COUNT = 9
_BODY_SHAPE_COLUMN = 2
_JOINT_COLUMN_COUNT = 10


def convert_body_id(body_id: int | None) -> float:
    """Returns NaN, which is the id of no body, for None and booleans."""
    return math.nan if body_id is None or isinstance(body_id, bool) else body_id


def split_rows(numbers: Sequence[float], column_count: int) -> Iterator[Sequence[float]]:
    return zip(*[iter(numbers)] * column_count)


def _read_vectors(numbers: Sequence[float]) -> tuple[Vector, ...]:
    return tuple(Vector(*pair) for pair in split_rows(numbers, 2)) if numbers else ()


def _read_body(row: Sequence[float]) -> Body:
    body_id, kind, shape, owner_id, x, y, angle, half_width, half_height, *vertices = row
    identity = (int(body_id), _BODY_KINDS[int(kind)], _SHAPES[int(shape)], int(owner_id))
    return Body(*identity, x, y, angle, 2 * half_width, 2 * half_height, _read_vectors(vertices))


def _read_joint(row: Sequence[float]) -> Joint:
    joint_id, kind, owner_id, body_a, body_b = map(int, row[:5])
    return Joint(joint_id, _JOINT_KINDS[kind], owner_id, body_a, body_b, *_read_vectors(row[5:9]))


class WorldView(ABC):
    """Read access to the bodies and joints of one tick. Results are copies."""

    def __reduce__(self) -> NoReturn:
        """Even a shallow copy would share the native world."""
        raise TypeError(f"{type(self).__name__} cannot be copied or pickled; create another one")

    def get_properties(self) -> ArenaProperties | None:
        row = self._run_query("get_properties")
        if not row:
            return None
        return ArenaProperties(bool(row[0]), bool(row[1]), *_read_vectors(row[2:8]))

    def is_drive_only(self) -> bool:
        """Returns True while students may only drive their rover and use its gripper."""
        return any(self._run_query("get_properties")[8:])

    def get_body(self, body_id: int) -> Body | None:
        row = self._run_query("get_body", convert_body_id(body_id))
        return _read_body(row) if row else None

    def get_bodies(self) -> list[Body]:
        polygon = _SHAPES.index("polygon")

        def read_rows() -> list[Sequence[float]]:
            # Only a polygon has more than its row of the table.
            return [
                row[_BODY_SHAPE_COLUMN] == polygon and self._run_query("get_body", row[0]) or row
                for row in split_rows(self._run_query("get_bodies"), _BODY_COLUMN_COUNT)
            ]

        return [_read_body(row) for row in self._read_one_tick(read_rows)]

    def get_joints(self) -> list[Joint]:
        rows = split_rows(self._run_query("get_joints"), _JOINT_COLUMN_COUNT)
        return [_read_joint(row) for row in rows]

    def get_joint_angle(self, joint: JointDetails) -> float | None:
        """Returns the angle in [-pi, pi] of a joint of fetch_details(); None if a body is gone."""
        first, second = self._read_one_tick(
            lambda: (self.get_body(joint.body_a), self.get_body(joint.body_b))
        )
        if not first or not second:
            return None
        return math.remainder(second.angle - first.angle - joint.zero_angle, math.tau)

    def cast_ray(
        self, origin: _Point, angle: float, length: float, ignored_body_id: int = 0
    ) -> RayHit | None:
        hit = self._run_query("cast_ray", *origin, angle, length, convert_body_id(ignored_body_id))
        return RayHit(int(hit[0]), hit[1]) if hit else None

    def get_match(self) -> JsonObject | None:
        """Returns None if the scene has no match, like the next two methods."""
        return cast(JsonObject | None, self._run_json_query("get_match"))

    def get_scoreboard(self) -> JsonObject | None:
        return cast(JsonObject | None, self._run_json_query("get_scoreboard"))

    def get_clock(self) -> JsonObject | None:
        return cast(JsonObject | None, self._run_json_query("get_clock"))

    def _run_json_query(self, name: str) -> Any:
        text = array("d", self._run_query(name)).tobytes().decode(errors="replace")
        return json.loads(text or "null")

    def _read_one_tick(self, read: Callable[[], QueryResult]) -> QueryResult:
        """Returns the result of a call of `read` in which all queries read the same tick."""
        return read()

    @abstractmethod
    def _run_query(self, name: str, *values: float) -> Sequence[float]:
        """Runs a query of src/client/binding/view_queries.hpp."""
