"""Arenas, links, rosters and experiments, over HTTP."""

import dataclasses
import urllib.parse
import warnings
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Any, Literal, TypeVar

from ._http import parse_json, parse_link, request_change, retry_transfer, send_request
from ._idempotency_keys import generate_idempotency_key, send_with_key
from .match_types import JsonObject
from .types import TickarenaError

_Record = TypeVar("_Record")

Role = Literal["spectator", "student", "teacher"]

# The servers take a file only as fast as they replay it.
_IMPORT_STALL_TIMEOUT_S = 300


@dataclass(frozen=True)
class ArenaSummary:
    """Times, here and below, are seconds since 1970."""

    id: int
    name: str
    owner: str
    created_at: int
    state: str
    tick: int
    keeps_running: bool


@dataclass(frozen=True)
class ArenaDetails(ArenaSummary):
    first_tick: int
    verified_tick: int
    experiment_count: int


@dataclass(frozen=True)
class Experiment:
    """A named, inclusive range of an arena's verified ticks."""

    id: int
    arena_id: int
    name: str
    first_tick: int
    last_tick: int
    engine_version: int
    created_at: int


@dataclass(frozen=True)
class ShareLink:
    id: int
    url: str
    token: str
    role: Role
    expires_at: int


@dataclass(frozen=True)
class LinkRecord:
    """A link that was created earlier. The servers do not store its token."""

    id: int
    role: Role
    created_at: int
    expires_at: int
    participant_count: int
    participant_limit: int
    is_revoked: bool


@dataclass(frozen=True)
class RosterEntry:
    """`id` is the `owner_id` of the participant's bodies."""

    id: int
    name: str
    role: Role
    link_id: int | None
    status: Literal["live", "stale", "offline", "removed"]


def get_source_path(arena_id: int, experiment_id: int | None) -> str:
    """Returns the URL path of an experiment, or of its arena if `experiment_id` is None."""
    path = f"/v1/arenas/{arena_id}"
    return path if experiment_id is None else f"{path}/experiments/{experiment_id}"


def _read_record(record_type: type[_Record], fields: dict[str, Any]) -> _Record:
    """Ignores the fields that `record_type` lacks, because responses may gain some."""
    assert dataclasses.is_dataclass(record_type)
    names = [field.name for field in dataclasses.fields(record_type)]
    return record_type(**{name: fields[name] for name in names})


def _parse_last_line(lines: bytes | bytearray) -> dict[str, Any]:
    return parse_json(bytes(lines.rstrip().rpartition(b"\n")[2]))


class Api:
    """Blocking calls with the token of `link`. Each may raise TickarenaError.

    docs/http-api.md names the role that each call needs. After "timeout", a change may have taken
    effect. To repeat a creation, fork or score correction, pass the error's `idempotency_key`.
    """

    def __init__(self, link: str) -> None:
        self._link = parse_link(link)
        # The idempotency key of each save that has not succeeded, by its arguments.
        self._save_keys: dict[tuple[int, str], str] = {}

    def create_arena(
        self, name: str, scene: dict[str, Any] | str, *, idempotency_key: str | None = None
    ) -> ArenaDetails:
        """`scene` is a scene document, or the text of a scene file."""
        body = {"name": name, "scene": scene}
        return _read_record(
            ArenaDetails, self._request_creation("/v1/arenas", body, idempotency_key)
        )

    def list_arenas(self) -> list[ArenaSummary]:
        arenas = self._list_all_items("/v1/arenas", "arenas")
        return [_read_record(ArenaSummary, arena) for arena in arenas]

    def get_arena(self, arena_id: int) -> ArenaDetails:
        return _read_record(ArenaDetails, self._request_json("GET", f"/v1/arenas/{arena_id}"))

    def set_keep_running(self, arena_id: int, keeps_running: bool) -> None:
        """Whether the arena runs without clients. An account's fourth raises "limit_exceeded"."""
        body = {"keeps_running": keeps_running}
        request_change(self._link, "POST", f"/v1/arenas/{arena_id}/settings", body)

    def delete_arena(self, arena_id: int, delete_experiments: bool = False) -> None:
        """Raises "conflict" if the arena has experiments, unless `delete_experiments` is set."""
        query = f"delete_experiments={str(delete_experiments).lower()}"
        request_change(self._link, "DELETE", f"/v1/arenas/{arena_id}?{query}")

    def create_link(
        self,
        arena_id: int,
        role: Role,
        ttl_s: int | None = None,
        participant_limit: int | None = None,
        team: str | None = None,
    ) -> ShareLink:
        body = {"role": role, "ttl_s": ttl_s, "participant_limit": participant_limit, "team": team}
        path = f"/v1/arenas/{arena_id}/links?idempotency_key={generate_idempotency_key()}"
        link = self._request_json("POST", path, body)
        if "notice" in link:
            warnings.warn(link["notice"], stacklevel=2)
        return _read_record(ShareLink, link)

    def list_links(self, arena_id: int) -> list[LinkRecord]:
        links = self._request_json("GET", f"/v1/arenas/{arena_id}/links")["links"]
        return [_read_record(LinkRecord, link) for link in links]

    def revoke_link(self, arena_id: int, link_id: int, remove_objects: bool = False) -> None:
        """Disconnects everyone who joined through the link."""
        query = f"remove_objects={str(remove_objects).lower()}"
        request_change(self._link, "DELETE", f"/v1/arenas/{arena_id}/links/{link_id}?{query}")

    def get_roster(self, arena_id: int) -> list[RosterEntry]:
        entries = self._request_json("GET", f"/v1/arenas/{arena_id}/roster")["participants"]
        return [_read_record(RosterEntry, entry) for entry in entries]

    def get_participant_names(self, arena_id: int) -> dict[int, str]:
        """Returns the latest name of everyone who ever joined, by participant id."""
        entries = self._list_all_items(f"/v1/arenas/{arena_id}/participants", "participants")
        return {entry["id"]: entry["name"] for entry in entries}

    def get_results(
        self, arena_id: int, tick: int | None = None, has_inputs: bool = False
    ) -> JsonObject:
        """Returns the ranking of each round of the match, after `tick` or else the newest tick.

        `has_inputs` adds each player's `programs` and `uses_keys`.
        """
        query = f"?inputs={str(has_inputs).lower()}" + ("" if tick is None else f"&tick={tick}")
        return self._request_json("GET", f"/v1/arenas/{arena_id}/results{query}")

    def export_results(self, arena_id: int, has_inputs: bool = False) -> str:
        """Returns the newest results as CSV."""
        path = f"/v1/arenas/{arena_id}/results?csv=true&inputs={str(has_inputs).lower()}"
        return send_request(self._link, "GET", path).decode()

    def get_scene(self, arena_id: int) -> bytes:
        """Returns the arena's scene, for Simulation."""
        return send_request(self._link, "GET", f"/v1/arenas/{arena_id}/scene")

    def list_programs(self, arena_id: int) -> list[JsonObject]:
        """Returns a student's own stored programs, or all for a teacher, without their sources."""
        return list(self._request_json("GET", f"/v1/arenas/{arena_id}/programs")["programs"])

    def get_program(self, arena_id: int, program_id: int, version: int = 0) -> JsonObject:
        """Returns a stored program with its `source`. `version` 0 is the newest."""
        path = f"/v1/arenas/{arena_id}/programs/{program_id}?version={version}"
        return self._request_json("GET", path)

    def adjust_score(
        self, arena_id: int, amount: int, *, idempotency_key: str | None = None, **fields: int | str
    ) -> None:
        """`fields` has `participant_id` or `team`, and optionally `counter` and `round`."""
        body = {"action": "adjust_score", "amount": amount, **fields}
        send_with_key(idempotency_key, partial(self._request_action, arena_id, body))

    def set_team(self, arena_id: int, participant_id: int, team: str) -> None:
        body = {"action": "set_team", "participant_id": participant_id, "team": team}
        self._request_action(arena_id, body, generate_idempotency_key())

    def approve_names(self, arena_id: int, names: dict[int, str]) -> None:
        """Sets the names that the audience sees, by participant id. An empty name withdraws one."""
        body = {"names": [{"id": key, "name": name} for key, name in names.items()]}
        request_change(self._link, "POST", f"/v1/arenas/{arena_id}/names", body)

    def get_approved_names(self, arena_id: int) -> dict[int, str]:
        entries = self._request_json("GET", f"/v1/arenas/{arena_id}/names")["names"]
        return {entry["id"]: entry["name"] for entry in entries}

    def remove_student(self, arena_id: int, participant_id: int) -> None:
        """Disconnects a student, revokes their identity, and removes their rover and objects."""
        request_change(self._link, "DELETE", f"/v1/arenas/{arena_id}/participants/{participant_id}")

    def save_experiment(
        self, arena_id: int, name: str, first_tick: int | None = None, last_tick: int | None = None
    ) -> Experiment:
        """The range defaults to all verified ticks.

        A call that repeats a failed one returns the experiment that the failed one may have saved.
        """
        fields = {"name": name, "first_tick": first_tick, "last_tick": last_tick}
        # Names are unique within an arena, so equal arguments cannot mean a second experiment.
        request = (arena_id, repr(fields))
        key = self._save_keys.setdefault(request, generate_idempotency_key())
        saved = self._request_creation(f"/v1/arenas/{arena_id}/experiments", fields, key)
        self._save_keys.pop(request, None)
        return _read_record(Experiment, saved)

    def list_experiments(self, arena_id: int) -> list[Experiment]:
        response = self._request_json("GET", f"/v1/arenas/{arena_id}/experiments")
        return [_read_record(Experiment, experiment) for experiment in response["experiments"]]

    def delete_experiment(self, arena_id: int, experiment_id: int) -> None:
        request_change(self._link, "DELETE", f"/v1/arenas/{arena_id}/experiments/{experiment_id}")

    def export_experiment(
        self,
        arena_id: int,
        experiment_id: int | None = None,
        on_progress: Callable[[int], None] = lambda byte_count: None,
    ) -> bytes:
        """Returns the experiment file of an experiment, or of the arena's whole history.

        `on_progress` gets the number of bytes received so far.
        """
        path = f"{get_source_path(arena_id, experiment_id)}/file"
        return retry_transfer(
            lambda: send_request(
                self._link, "GET", path, on_download=lambda content: on_progress(len(content))
            )
        )

    def import_experiment(
        self,
        file_content: bytes,
        on_progress: Callable[[Literal["upload", "verify"], float], None] = lambda *_: None,
    ) -> Experiment:
        """Stores an experiment file in a read-only arena. A repetition returns the same one.

        `on_progress` gets the stage and the fraction of it that is done.
        """

        def report_verification(lines: bytearray) -> None:
            if lines.endswith(b"\n") and "progress" in (line := _parse_last_line(lines)):
                on_progress("verify", line["progress"])

        def send_file() -> Experiment:
            lines = send_request(
                self._link,
                "POST",
                "/v1/experiments?progress=true",
                file_content,
                _IMPORT_STALL_TIMEOUT_S,
                lambda fraction: on_progress("upload", fraction),
                report_verification,
                is_repeatable=True,
            )
            result = _parse_last_line(lines)
            if error := result.get("error"):
                raise TickarenaError(error["code"], error["message"])
            on_progress("verify", 1)
            return _read_record(Experiment, result)

        return retry_transfer(send_file)

    def fork_arena(
        self,
        arena_id: int,
        experiment_id: int | None = None,
        tick: int | None = None,
        name: str | None = None,
        *,
        idempotency_key: str | None = None,
    ) -> ArenaDetails:
        """Creates an arena from the state after `tick`, by default the source's last one."""
        path = f"{get_source_path(arena_id, experiment_id)}/fork"
        body = {"tick": tick, "name": name}
        return _read_record(ArenaDetails, self._request_creation(path, body, idempotency_key))

    def _request_creation(
        self, path: str, fields: dict[str, Any], idempotency_key: str | None
    ) -> dict[str, Any]:
        return send_with_key(
            idempotency_key,
            lambda key: self._request_json("POST", path, {**fields, "idempotency_key": key}),
        )

    def _request_action(self, arena_id: int, body: dict[str, Any], key: str) -> None:
        path = f"/v1/arenas/{arena_id}/actions?idempotency_key={urllib.parse.quote(key)}"
        self._request_json("POST", path, body)

    def _list_all_items(self, path: str, key: str) -> list[Any]:
        """Concatenates the array `key` of all pages of `path`."""
        items: list[Any] = []
        query = ""
        while True:
            page = self._request_json("GET", path + query)
            items += page[key]
            if page["next_after"] is None:
                return items
            query = f"?after={page['next_after']}"

    def _request_json(
        self, method: str, path: str, body: dict[str, Any] | None = None
    ) -> dict[str, Any]:
        return parse_json(send_request(self._link, method, path, body))
