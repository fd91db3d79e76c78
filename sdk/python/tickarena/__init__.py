"""Client SDK for tickarena physics arenas. All quantities are in SI units."""

from .api import Api, ArenaDetails, ArenaSummary, Experiment, LinkRecord, RosterEntry, ShareLink
from .arena import Arena, AsyncArena, join_arena, join_arena_async
from .replay import Replay, load_replay, write_csv
from .robot import Robot
from .simulation import Simulation
from .types import (
    TICKS_PER_SECOND,
    ArenaProperties,
    Body,
    BodyDetails,
    CommandOutcome,
    Joint,
    JointDetails,
    Measurement,
    ObjectDetails,
    RayHit,
    SensorReading,
    TickarenaError,
    TickInfo,
    Vector,
)

__all__ = [
    "Api",
    "Arena",
    "ArenaDetails",
    "ArenaProperties",
    "ArenaSummary",
    "AsyncArena",
    "Body",
    "BodyDetails",
    "CommandOutcome",
    "Experiment",
    "Joint",
    "JointDetails",
    "LinkRecord",
    "Measurement",
    "ObjectDetails",
    "RayHit",
    "Replay",
    "Robot",
    "RosterEntry",
    "SensorReading",
    "ShareLink",
    "Simulation",
    "TICKS_PER_SECOND",
    "TickInfo",
    "TickarenaError",
    "Vector",
    "join_arena",
    "join_arena_async",
    "load_replay",
    "write_csv",
]
