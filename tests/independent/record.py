"""What the clients sent and received. All times are `time.monotonic()` of this process."""

from collections import Counter
from dataclasses import dataclass, field
from typing import NamedTuple, Optional

from client.payloads import UPGRADE_ENGINE


class Command(NamedTuple):
    session_id: int
    sequence: int
    arena_id: int
    participant_id: int
    payload: bytes
    target_tick: int
    sent_at: float
    # The refusal codes that the docs permit, besides `overloaded`.
    permitted_refusals: frozenset
    is_valid: bool
    expiry_tick: int = 0
    epoch: int = 0


class Outcome(NamedTuple):
    session_id: int
    sequence: int
    # "acknowledged" or "refused"; from EpochOpened, "saved" or "not_saved".
    kind: str
    received_at: float
    arena_id: int = 0
    tick: int = 0
    index: int = 0
    code: str = ""
    generation: int = 0

    @property
    def is_saved(self):
        return self.kind in ("acknowledged", "saved")


class Delivery(NamedTuple):
    viewer: str
    arena_id: int
    # 0 for a frame.
    snapshot_reason: int
    tick: int
    state_hash: int
    view_hash: int
    payload: bytes
    received_at: float
    # The result of the staleness rule; None while the age is unknown.
    local_closed_at: Optional[float]
    generation: int
    # Whether the connection left standby with a request to resume at this frame.
    ends_standby: bool

    @property
    def position(self):
        return self.generation, self.tick


class Burst(NamedTuple):
    """All commands of a new identity, sent in one epoch on each gateway."""

    session_ids: tuple
    # Whether one of those epochs is above 1, which credits the identity's bucket.
    is_reopened: bool
    started_at: float
    ended_at: float


class QuorumLoss(NamedTuple):
    fault: str
    started_at: float
    ended_at: float


class Expectation(NamedTuple):
    """A documented response or state, and what was observed instead or as well."""

    group: str
    subject: str
    expected: object
    actual: object


class LoggedCommand(NamedTuple):
    session_id: int
    sequence: int
    participant_id: int
    payload: bytes
    is_teacher: bool = False
    # What the sequencer appended to a start_round, which `payload` omits.
    absent_ranges: tuple = ()

    def lists_absence(self, participant_id):
        return any(participant_id in ids for ids in self.absent_ranges)

    @property
    def is_engine_upgrade(self):
        return self.payload[:1] == bytes([UPGRADE_ENGINE]) and not self.participant_id


class History(NamedTuple):
    arena_id: int
    # A list of LoggedCommand for every exported tick.
    commands: dict
    state_hashes: dict


class TeacherAction(NamedTuple):
    """One request, never repeated. `status` is None if no response arrived."""

    arena_id: int
    payload: bytes
    status: Optional[int]
    # (tick, index) from a response with status 200 or 202.
    position: Optional[tuple]
    answered_at: Optional[float] = None
    sent_at: float = 0


class Revocation(NamedTuple):
    # "participant", "link" or "subject".
    kind: str
    arena_id: int
    participant_id: int
    token: str
    gateway_url: str
    status: Optional[int]
    answered_at: float

    @property
    def is_confirmed(self):
        return self.status in (201, 204)


class TokenUse(NamedTuple):
    """A request that was either accepted or refused with `token_revoked`."""

    token: str
    gateway_url: str
    endpoint: str
    sent_at: float
    answered_at: float
    is_accepted: bool


class Experiment(NamedTuple):
    name: str
    arena_id: int
    first_tick: int
    last_tick: int


class ProgramRequest(NamedTuple):
    """A save, or a read if `base_version` is None. It is never repeated."""

    base_version: Optional[int]
    source: Optional[str]
    sent_at: float
    status: Optional[int] = None
    answered_at: Optional[float] = None
    version: Optional[int] = None

    @property
    def is_save(self):
        return self.base_version is not None


class ScoreReading(NamedTuple):
    """An answer of /results, or the results that `tickarena replay` printed."""

    arena_id: int
    tick: int
    rounds: list
    # 0 if the request named its tick.
    sent_at: float


class OwnerRequest(NamedTuple):
    """A teacher account's creation, listing or deletion."""

    owner: str
    method: str
    sent_at: float
    answered_at: float
    status: Optional[int]
    # The (id, name) of each arena that was created, listed or to be deleted.
    arenas: tuple


class Restore(NamedTuple):
    """The content of an empty cluster after a backup was restored into it."""

    backup_started_at: float
    # Whether each arena name and Experiment existed, if that did not change after the backup began.
    expected_entries: dict
    listed_entries: frozenset
    histories: dict
    replays: dict
    accepted_tokens: frozenset
    program_versions: dict


@dataclass
class Record:
    commands: list = field(default_factory=list)
    outcomes: list = field(default_factory=list)
    deliveries: list = field(default_factory=list)
    # What a forced recovery or a restore may have abandoned.
    discarded_outcomes: list = field(default_factory=list)
    discarded_deliveries: list = field(default_factory=list)
    bursts: list = field(default_factory=list)
    quorum_losses: list = field(default_factory=list)
    expectations: list = field(default_factory=list)
    intermediate_histories: list = field(default_factory=list)
    # The final export and the output of `tickarena replay`, by arena id.
    histories: dict = field(default_factory=dict)
    replays: dict = field(default_factory=dict)
    # Whether each arena name must exist at the end, and the names that do.
    expected_arenas: dict = field(default_factory=dict)
    listed_arenas: list = field(default_factory=list)
    teacher_actions: list = field(default_factory=list)
    revocations: list = field(default_factory=list)
    token_uses: list = field(default_factory=list)
    # Whether each token of `revocations` is accepted at the end.
    final_token_states: dict = field(default_factory=dict)
    # Sessions that lost the right to ask for the outcomes of their pending commands.
    revoked_session_ids: set = field(default_factory=set)
    # Every requested Experiment: whether it must exist at the end, or None if that is unknown.
    expected_experiments: dict = field(default_factory=dict)
    listed_experiments: list = field(default_factory=list)
    # The Experiment whose file was imported, and the History, of each listed import.
    imported_histories: list = field(default_factory=list)
    # The initial states of the listed forks, by the name of the experiment that they came from.
    fork_states: dict = field(default_factory=dict)
    program_requests: list = field(default_factory=list)
    # The source of each version of the stored program at the end.
    program_versions: dict = field(default_factory=dict)
    scores: list = field(default_factory=list)
    # The exact (body id, owner id, x, y) of the match's moving bodies, by tick.
    match_positions: dict = field(default_factory=dict)
    # A student of the match who has left for good. None before engine version 5.
    departed_participant_id: Optional[int] = None
    # When `finalize-upgrade` first ran without a node of the older release.
    finalization_started_at: Optional[float] = None
    owner_requests: list = field(default_factory=list)
    restore: Optional[Restore] = None
    event_counts: Counter = field(default_factory=Counter)
    required_events: list = field(default_factory=list)

    def add_expectation(self, group, subject, expected, actual):
        self.expectations.append(Expectation(group, subject, expected, actual))
