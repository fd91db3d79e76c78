"""Applies the rules of docs/matches.md that the scene uses to logged commands and positions."""

import math

from client import payloads
from client.scoreboard import COUNTER_COUNT, PHASES, Player, Scoreboard

STEPS_PER_S = 60
RESET_INTERVAL_TICKS = 60
# The commands and phases with which an absent student returns.
ADMISSIONS = {
    (payloads.CLAIM_ROVER, "countdown"),
    (payloads.CLAIM_ROVER, "running"),
    (payloads.DRIVE, "countdown"),
    (payloads.DRIVE, "running"),
}


def count_steps(time_s):
    return round(time_s * STEPS_PER_S)


def contains_point(zone, x, y):
    x, y = x - zone["position"][0], y - zone["position"][1]
    if "radius" in zone:
        return x * x + y * y <= zone["radius"] ** 2
    return abs(x) <= zone["size"][0] / 2 and abs(y) <= zone["size"][1] / 2


def intersects_path(zone, start, end):
    """`start` and `end` are complex numbers, and differ."""
    center = complex(*zone["position"])
    start, path = start - center, end - start
    if "radius" in zone:
        fraction = min(max((-start / path).real, 0), 1)
        return abs(start + fraction * path) <= zone["radius"]
    first, last = 0, 1
    for offset, step, size in zip((start.real, start.imag), (path.real, path.imag), zone["size"]):
        if step:
            entry, exit = sorted((side * size / 2 - offset) / step for side in (-1, 1))
            first, last = max(first, entry), min(last, exit)
        elif abs(offset) > size / 2:
            return False
    return first <= last


def add_to_counter(counters, index, amount):
    return (*counters[:index], counters[index] + amount, *counters[index + 1 :])


def add_amount(board, participant_id, team_number, counter_index, amount):
    """Returns the scoreboard in which the player and their team, or only the team, have gained."""
    players, teams = dict(board.players), list(board.team_counters)
    if player := players.get(participant_id):
        if player.status == "waiting":
            return board
        counters = add_to_counter(player.counters, counter_index, amount)
        players[participant_id], team_number = (
            player._replace(counters=counters),
            player.team_number,
        )
    teams[team_number - 1] = add_to_counter(teams[team_number - 1], counter_index, amount)
    return board._replace(team_counters=tuple(teams), players=players)


class MatchModel:
    """The world is never paused, and every player joins in the lobby."""

    def __init__(self, match):
        self.match = match
        self.team_numbers = {team["name"]: n for n, team in enumerate(match["teams"], 1)}
        self.zones = {zone["name"]: zone for zone in match["zones"]}
        self.zero_counters = ((0,) * COUNTER_COUNT,) * len(self.team_numbers)
        self.board, self.earlier_boards = Scoreboard(0, "lobby", self.zero_counters, {}), []
        self.start_tick, self.clock = -math.inf, 0
        # The clock at which each (body id, zone name) entered, and the counter rules that fired.
        self.entry_clocks, self.reached_values = {}, set()
        # The last positions by body id, and each (body id, zone name) that a step passed through.
        self.positions, self.passed_keys = {}, set()

    def list_rounds(self):
        """A round has results once its countdown has ended."""
        return [b for b in (*self.earlier_boards[1:], self.board) if b.phase in PHASES[2:]]

    def apply_command(self, tick, command):
        board, command_type = self.board, command.payload[0]
        if command_type == payloads.CLAIM_ROVER and command.participant_id not in board.players:
            teams = [player.team_number for player in board.players.values()]
            player = Player(min(self.team_numbers.values(), key=teams.count))
            self.board = board._replace(players=board.players | {command.participant_id: player})
        elif (command_type, board.phase) in ADMISSIONS:
            player = board.players[command.participant_id]
            if player.status == "waiting":
                player = player._replace(status="playing")
                self.board = board._replace(
                    players=board.players | {command.participant_id: player}
                )
        elif command_type == payloads.START_ROUND and board.phase in ("lobby", "finished"):
            if tick - self.start_tick >= RESET_INTERVAL_TICKS:
                self.start_round(tick, command.absent_ranges)
        elif command_type == payloads.END_ROUND and board.phase == "running":
            self.board = board._replace(phase="finished")
        elif command_type == payloads.ADJUST_SCORE:
            round_number, *correction = payloads.decode_adjust_score(command.payload)
            if 0 < round_number < board.round_number:
                boards = self.earlier_boards
                boards[round_number] = add_amount(boards[round_number], *correction)
            elif board.phase != "countdown":
                self.board = add_amount(board, *correction)

    def start_round(self, tick, absent_ranges):
        board = self.board
        self.earlier_boards.append(board)
        players = {id: Player(player.team_number) for id, player in board.players.items()}
        for id in players:
            if any(id in ids for ids in absent_ranges):
                players[id] = players[id]._replace(status="waiting")
        self.board = Scoreboard(board.round_number + 1, "countdown", self.zero_counters, players)
        self.start_tick, self.entry_clocks, self.reached_values = tick, {}, set()

    def run_step(self, tick, bodies):
        """`bodies` has the (body id, owner id, x, y) of each ball and rover after the step."""
        self.clock = tick + 1 - self.start_tick - count_steps(self.match["countdown_s"])
        if self.board.phase == "countdown" and self.clock == 0:
            self.board = self.board._replace(phase="running")
        elif self.board.phase == "running":
            previous_clocks = self.entry_clocks
            self.passed_keys = {
                (body_id, name)
                for body_id, _, x, y in bodies
                for name, zone in self.zones.items()
                if self.positions.get(body_id, complex(x, y)) != complex(x, y)
                and (body_id, name) not in previous_clocks
                and not contains_point(zone, x, y)
                and intersects_path(zone, self.positions[body_id], complex(x, y))
            }
            self.entry_clocks = {
                (body_id, name): previous_clocks.get((body_id, name), self.clock)
                for body_id, _, x, y in bodies
                for name, zone in self.zones.items()
                if contains_point(zone, x, y)
            }
            for index, rule in enumerate(self.match["rules"]):
                for subject in self.list_subjects(index, rule, sorted(bodies), previous_clocks):
                    self.run_actions(rule, *subject)
            statuses = {player.status for player in self.board.players.values()}
            is_decided = "finished" in statuses and "playing" not in statuses
            if self.clock == count_steps(self.match["duration_s"]) or is_decided:
                self.board = self.board._replace(phase="finished")
        # A rover that waits has no path, since it is put at a start when it returns.
        owner_ids = {0, *self.list_playing_ids()}
        self.positions = {id: complex(x, y) for id, owner, x, y in bodies if owner in owner_ids}

    def list_playing_ids(self):
        return [id for id, player in self.board.players.items() if player.status == "playing"]

    def is_zone_rule_due(self, rule, body_id, previous_clocks):
        key = body_id, rule["zone"]
        if key in self.passed_keys:
            return rule["when"] != "stay"
        if rule["when"] == "leave":
            return key in previous_clocks and key not in self.entry_clocks
        if key not in self.entry_clocks:
            return False
        step_count = self.clock - self.entry_clocks[key]
        if rule["when"] == "enter":
            return step_count == 0
        return step_count > 0 and step_count % count_steps(rule["time_s"]) == 0

    def list_subjects(self, rule_index, rule, bodies, previous_clocks):
        """Returns a (participant id, team number) for each firing. Either may be 0."""
        board, when = self.board, rule["when"]
        if when == "clock":
            return [(0, 0)] if self.clock == count_steps(rule["time_s"]) else []
        if "zone" in rule:
            owner_ids = self.list_playing_ids() if rule["body"] == "rover" else [0]
            if "team" in rule:
                team_number = self.team_numbers[rule["team"]]
                owner_ids = [id for id in owner_ids if board.players[id].team_number == team_number]
            return [
                (owner_id, 0)
                for body_id, owner_id, *_ in bodies
                if owner_id in owner_ids and self.is_zone_rule_due(rule, body_id, previous_clocks)
            ]
        if when == "player_counter":
            counters = {(id, 0): board.players[id].counters for id in self.list_playing_ids()}
        else:
            counters = {(0, n): values for n, values in enumerate(board.team_counters, 1)}
        counter_index = self.match["counters"].index(rule["counter"])
        reached = {(rule_index, s) for s in counters if counters[s][counter_index] >= rule["value"]}
        subjects = [subject for _, subject in sorted(reached - self.reached_values)]
        self.reached_values |= reached
        return subjects

    def run_actions(self, rule, participant_id, team_number):
        for action in rule["actions"]:
            board = self.board
            if action["type"] == "finish":
                player = board.players[participant_id]
                player = player._replace(status="finished", stopped_at=self.clock)
                self.board = board._replace(players=board.players | {participant_id: player})
                continue
            subject = participant_id, team_number
            if "team" in action:
                subject = 0, self.team_numbers[action["team"]]
            counter_index = self.match["counters"].index(action.get("counter", "score"))
            self.board = add_amount(board, *subject, counter_index, action["value"])


def compute_rounds(match, history, positions):
    """Returns, by tick, the current scoreboard and those of all rounds."""
    model = MatchModel(match)
    states = {0: (model.board, [])}
    for tick in sorted(positions.keys() - {0}):
        for command in history.commands.get(tick, []):
            model.apply_command(tick, command)
        model.run_step(tick, positions[tick])
        states[tick] = model.board, model.list_rounds()
    return states
