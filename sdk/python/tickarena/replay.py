"""Re-runs a history locally, with the same stepper as on the servers."""

import codecs
import math
import time
from array import array
from collections.abc import Iterable, Sequence
from os import PathLike
from typing import Any

from ._core import Core
from ._http import parse_link, retry_transfer, send_request
from ._world_view import WorldView, convert_body_id
from .api import Api, ArenaDetails, Experiment, get_source_path
from .match_types import JsonObject
from .types import Measurement, TickarenaError

_VERIFICATION_TIMEOUT_S = 5
_VERIFICATION_POLL_INTERVAL_S = 0.03
_RUNNING_STATES = ("waiting", "starting", "live", "overloaded")
# The independent positions of src/client/binding.
_VIEW_CURSOR, _VERIFICATION_CURSOR, _MEASUREMENT_CURSOR = range(3)
# The numeric fields of a measurement, in the order of src/simulation/world/measurement.hpp.
_MEASUREMENT_FIELDS = (
    "tick",
    "time",
    "body_id",
    "x",
    "y",
    "angle",
    "velocity_x",
    "velocity_y",
    "angular_velocity",
    "kinetic_energy",
    "potential_energy",
    "mass",
    "owner_id",
    "is_paused",
)
_OWNER_ID_INDEX = _MEASUREMENT_FIELDS.index("owner_id")


class Replay(WorldView):
    """A range of an arena's history; see load_replay(). Not thread-safe.

    Every step is compared with the hash that was verified live. After a difference, the methods
    that step raise a TickarenaError that names its tick.
    """

    def __init__(
        self,
        core: Core,
        experiment: Experiment | None,
        participant_names: dict[int, str],
        source_name: str,
    ) -> None:
        self._core = core
        self._source_name = source_name
        #: None in the replay of an arena.
        self.experiment = experiment
        #: By `owner_id`. Empty without the teacher role, and for an imported file.
        self.participant_names = participant_names
        #: `first_tick` is that of the starting state, one before an experiment's first tick.
        self.first_tick, self.last_tick = map(int, core.call_for_numbers("get_tick_range"))
        #: The tick that the queries show.
        self.tick = self.first_tick

    @property
    def state_hash(self) -> str:
        return self._core.call_for_bytes("get_state_hash", _VIEW_CURSOR).decode()

    @property
    def time(self) -> float:
        """The simulated seconds at `tick`."""
        return float(self._core.call("get_simulated_time", _VIEW_CURSOR))

    def get_body_name(self, body_id: int) -> str:
        """Returns the body's name in the scene, or an empty string."""
        return self._read_body_name(_VIEW_CURSOR, body_id)

    def get_scene_body_ids(self) -> range | None:
        """Returns the ids of the scene's bodies at `tick`, in the scene's order, with removed ones.

        A reset changes them. None if a history from before engine version 4 leaves them unknown.
        """
        if not (values := self._run_query("get_scene_bodies", _VIEW_CURSOR)):
            return None
        first_id, count = map(int, values)
        return range(first_id, first_id + count)

    def seek(self, tick: int) -> None:
        """After an exception the view may have moved, and `self.tick` names its tick."""
        self._check_tick("tick", tick, self.first_tick)
        try:
            self._move_cursor(_VIEW_CURSOR, tick)
            self.tick = tick
        except BaseException:
            # One move toward the previous tick ends at a verified tick, and returns it.
            self.tick = int(self._core.call("advance_cursor", _VIEW_CURSOR, self.tick))
            raise

    def verify(self) -> None:
        """Re-runs every tick."""
        self._move_cursor(_VERIFICATION_CURSOR, self.last_tick)

    def list_events(self) -> list[JsonObject]:
        """Re-runs every tick, and returns the first 100,000 events of the match, with ticks."""
        self.verify()
        return list(self._run_json_query("get_match_events"))

    def measure(
        self,
        body_ids: Iterable[int],
        first_tick: int | None = None,
        last_tick: int | None = None,
        interval_ticks: int = 1,
    ) -> list[Measurement]:
        """Returns one row for each of `body_ids` and each selected tick at which it exists."""
        first_tick = self.first_tick if first_tick is None else first_tick
        last_tick = self.last_tick if last_tick is None else last_tick
        self._check_tick("first_tick", first_tick, self.first_tick)
        self._check_tick("last_tick", last_tick, first_tick)
        if interval_ticks < 1:
            message = f"interval_ticks={interval_ticks} must be a positive integer"
            raise TickarenaError("invalid_argument", message)
        body_ids = list(body_ids)
        rows = []
        for tick in range(first_tick, last_tick + 1, interval_ticks):
            self._move_cursor(_MEASUREMENT_CURSOR, tick)
            for body_id in body_ids:
                number = convert_body_id(body_id)
                if values := self._run_query("measure_body", _MEASUREMENT_CURSOR, number):
                    rows.append(self._read_measurement(body_id, values))
        return rows

    def _read_measurement(self, body_id: int, values: Sequence[float]) -> Measurement:
        types = {**Measurement.__annotations__, "is_paused": bool}
        fields: dict[str, Any] = {
            name: None if math.isnan(value) else types[name](value)
            for name, value in zip(_MEASUREMENT_FIELDS, values)
        }
        return Measurement(
            **fields,
            body_name=self._read_body_name(_MEASUREMENT_CURSOR, body_id),
            owner_name=self.participant_names.get(int(values[_OWNER_ID_INDEX]), ""),
            experiment_name=self._source_name,
        )

    def _read_body_name(self, cursor: int, body_id: int) -> str:
        name = self._core.call_for_bytes("get_body_name", cursor, convert_body_id(body_id))
        return name.decode(errors="replace")

    def _run_query(self, name: str, *values: float) -> Sequence[float]:
        return self._core.call_for_numbers(name, *values)

    def _check_tick(self, name: str, tick: int, tick_min: int) -> None:
        if tick != int(tick) or not tick_min <= tick <= self.last_tick:
            message = f"{name}={tick} must be an integer from {tick_min} to {self.last_tick}"
            raise TickarenaError("invalid_argument", message)

    def _move_cursor(self, cursor: int, target_tick: int) -> None:
        tick = -1
        while tick != target_tick:
            tick = self._core.call("advance_cursor", cursor, target_tick)
            if 0 < (differing_tick := int(self._core.call("get_differing_tick"))) <= tick:
                message = f"the replay differs from the live arena at tick {differing_tick}"
                raise TickarenaError("corrupt_data", message)


def load_replay(link: str, experiment: int | str | None = None, from_tick: int = 0) -> Replay:
    """Downloads a saved experiment, or an arena's history up to its newest verified tick.

    `experiment` is an id or a name, by default the `&experiment=` of `link`. Any role may replay
    an experiment. An arena's history needs the teacher role, and starts at the nearest stored
    checkpoint before `from_tick`, or else at its oldest retained tick.
    """
    parsed_link, api = parse_link(link), Api(link)
    arena_id = parsed_link.require_arena_id()
    selector = parsed_link.experiment_id if experiment is None else experiment
    if selector is None:
        details = _wait_for_verification(api, arena_id)
        saved, last_tick, source_name = None, details.verified_tick, details.name
        if from_tick < details.first_tick:
            from_tick = 0
    else:
        saved = _find_experiment(retry_transfer(lambda: api.list_experiments(arena_id)), selector)
        last_tick, source_name = saved.last_tick, saved.name
    path = f"{get_source_path(arena_id, saved.id if saved else None)}/history"
    core = Core("create_replay")
    path += f"?engine_version_max={core.call('get_engine_version_max')}"

    def add_page(query: str) -> int:
        page = retry_transfer(lambda: send_request(parsed_link, "GET", path + query))
        core.call_or_raise("add_page", page, len(page))
        return int(core.call_for_numbers("get_tick_range")[1])

    checkpoint_query = f"&from_tick={min(from_tick, last_tick or 1)}&from_checkpoint=true"
    loaded_tick = add_page(checkpoint_query if from_tick > 0 and not saved else "")
    while loaded_tick < last_tick:
        previous_tick, loaded_tick = loaded_tick, add_page(f"&from_tick={loaded_tick + 1}")
        if loaded_tick == previous_tick:
            message = f"the history ends at tick={loaded_tick}, expected last_tick={last_tick}"
            raise TickarenaError("unavailable", message)
    return Replay(core, saved, _fetch_participant_names(api, arena_id), source_name)


def write_csv(output_file: str | PathLike[str], rows: Iterable[Measurement]) -> None:
    """Writes `rows` as `tickarena experiment csv` does. Each number parses to the same double."""
    core = Core("create_replay")
    content = bytearray(core.call_for_bytes("format_csv_header"))
    for row in rows:
        fields = (getattr(row, name) for name in _MEASUREMENT_FIELDS)
        values = array("d", [math.nan if field is None else field for field in fields]).tobytes()
        names: list[bytes | int] = []
        for name in row.body_name, row.experiment_name, row.owner_name:
            names += name.encode(), len(name.encode())
        content += core.call_for_bytes("format_csv_row", values, len(values), *names)
    with open(output_file, "wb") as stream:
        # The byte order mark makes spreadsheets read UTF-8.
        stream.write(content if content.isascii() else codecs.BOM_UTF8 + content)


def _fetch_participant_names(api: Api, arena_id: int) -> dict[int, str]:
    try:
        return retry_transfer(lambda: api.get_participant_names(arena_id))
    except TickarenaError as error:
        if error.code != "permission_denied":
            raise
        return {}


def _wait_for_verification(api: Api, arena_id: int) -> ArenaDetails:
    """`verified_tick` trails the ticks that clients have seen. After the timeout it still may."""
    details = retry_transfer(lambda: api.get_arena(arena_id))
    target_tick, deadline = details.tick, time.monotonic() + _VERIFICATION_TIMEOUT_S
    while (
        details.verified_tick < target_tick
        and details.state in _RUNNING_STATES
        and time.monotonic() < deadline
    ):
        time.sleep(_VERIFICATION_POLL_INTERVAL_S)
        details = retry_transfer(lambda: api.get_arena(arena_id))
    return details


def _find_experiment(experiments: list[Experiment], selector: int | str) -> Experiment:
    for experiment in experiments:
        if selector in (experiment.id, experiment.name):
            return experiment
    raise TickarenaError("not_found", f"the arena has no experiment={selector}")
