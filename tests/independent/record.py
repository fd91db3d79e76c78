"""What the clients sent and received. All times are `time.monotonic()` of this process."""

from collections import Counter
from dataclasses import dataclass, field
from typing import NamedTuple, Optional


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


class History(NamedTuple):
    arena_id: int
    # A list of LoggedCommand for every exported tick.
    commands: dict
    state_hashes: dict


@dataclass
class Record:
    commands: list = field(default_factory=list)
    outcomes: list = field(default_factory=list)
    deliveries: list = field(default_factory=list)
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
    event_counts: Counter = field(default_factory=Counter)

    def add_expectation(self, group, subject, expected, actual):
        self.expectations.append(Expectation(group, subject, expected, actual))
