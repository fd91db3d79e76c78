"""Decodes a match's scoreboard from the extensions of docs/frames.md."""

from typing import NamedTuple

from client.wire import Reader

ROUND_EXTENSION, TEAM_EXTENSION, PLAYER_EXTENSIONS = 3, 4, range(64, 192)
COUNTER_COUNT = 4
PHASES = "lobby", "countdown", "running", "finished"
STATUSES = "finished", "playing", "eliminated", "waiting"


class Player(NamedTuple):
    team_number: int
    status: str = "playing"
    # In steps of the round's clock.
    stopped_at: int = 0
    counters: tuple = (0,) * COUNTER_COUNT


class Scoreboard(NamedTuple):
    round_number: int
    phase: str
    team_counters: tuple
    # By participant id.
    players: dict


def read_counters(reader):
    return tuple(reader.read_svarint() for _ in range(COUNTER_COUNT))


def decode_scoreboard(extensions):
    round_number, phase = Reader(extensions.get(ROUND_EXTENSION, b"")).read_varints(2)
    reader = Reader(extensions.get(TEAM_EXTENSION, b""))
    team_counters = tuple(read_counters(reader) for _ in range(reader.read_varint()))
    players = {}
    for extension_id in extensions.keys() & PLAYER_EXTENSIONS:
        reader = Reader(extensions[extension_id])
        while reader.has_bytes():
            participant_id, team_number, status, stopped_at, _ = reader.read_varints(5)
            counters = read_counters(reader)
            players[participant_id] = Player(team_number, STATUSES[status], stopped_at, counters)
    return Scoreboard(round_number, PHASES[phase], team_counters, players)
