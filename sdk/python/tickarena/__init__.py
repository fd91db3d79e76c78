"""Client SDK for tickarena physics arenas. All quantities are in SI units."""

from .arena import Arena, AsyncArena, join_arena, join_arena_async
from .types import (
    ArenaProperties,
    Body,
    CommandOutcome,
    Joint,
    RayHit,
    SensorReading,
    TickarenaError,
    TickInfo,
    Vector,
)

__all__ = [
    "Arena",
    "ArenaProperties",
    "AsyncArena",
    "Body",
    "CommandOutcome",
    "Joint",
    "RayHit",
    "SensorReading",
    "TickInfo",
    "TickarenaError",
    "Vector",
    "join_arena",
    "join_arena_async",
]
