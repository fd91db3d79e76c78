"""Compares the scores of viewers, results and the replay with those of match_model.py."""

import math

from checks.match_model import STEPS_PER_S, compute_rounds
from checks.views import decode_views, describe_delivery
from client.scoreboard import decode_scoreboard
from client.wire import DecodeError
from harness.scores import MATCH_SCENE

MATCH = MATCH_SCENE["match"]
TEAM_NAMES = [team["name"] for team in MATCH["teams"]]


def compute_expected_states(record):
    history = record.histories[record.scores[0].arena_id]
    return compute_rounds(MATCH, history, record.match_positions)


def check_viewed_scores_follow_the_rules(record):
    states, arena_id = compute_expected_states(record), record.scores[0].arena_id
    deliveries = [delivery for delivery in record.deliveries if delivery.arena_id == arena_id]
    for delivery, view, _ in decode_views(deliveries):
        expected = states[delivery.tick][0]
        actual = view if isinstance(view, DecodeError) else decode_scoreboard(view.extensions)
        if actual != expected:
            yield f"{describe_delivery(delivery)} has {actual}; expected {expected}"


def make_standing(counters, sort_key, sort_keys):
    rank = 1 + sum(key < sort_key for key in sort_keys)
    return rank, counters[0], list(counters[: len(MATCH["counters"])])


def format_round(board):
    """Returns the fields of parse_round()."""
    team_keys = [-counters[0] for counters in board.team_counters]
    teams = {
        name: make_standing(counters, key, team_keys)
        for name, counters, key in zip(TEAM_NAMES, board.team_counters, team_keys)
    }
    ranked = {id: p for id, p in board.players.items() if p.status != "waiting"}
    keys = {id: (-p.counters[0], p.stopped_at or math.inf) for id, p in ranked.items()}
    players = {
        id: (
            *make_standing(player.counters, keys[id], keys.values()),
            *(TEAM_NAMES[player.team_number - 1], player.status, player.stopped_at),
        )
        for id, player in ranked.items()
    }
    return board.round_number, board.phase, teams, players


def parse_round(result):
    def parse_standing(row):
        return row["rank"], row["score"], row["counters"]

    teams = {row["name"]: parse_standing(row) for row in result["teams"]}
    players = {
        row["participant_id"]: (
            *parse_standing(row),
            *(row["team"], row["status"], round((row["time_s"] or 0) * STEPS_PER_S)),
        )
        for row in result["players"]
    }
    return result["round"], result["phase"], teams, players


def check_results_follow_the_rules(record):
    states = compute_expected_states(record)
    for reading in record.scores:
        expected = list(map(format_round, states[reading.tick][1]))
        actual = list(map(parse_round, reading.rounds))
        if actual != expected:
            pairs = [pair for pair in zip(actual, expected) if pair[0] != pair[1]]
            counts = len(actual), len(expected)
            yield f"results of tick={reading.tick}: (actual, expected)={pairs[:1] or counts}"


def check_results_are_current(record):
    actions = [action for action in record.teacher_actions if action.status == 200]
    for reading in record.scores:
        for action in actions:
            if action.arena_id == reading.arena_id and action.answered_at < reading.sent_at:
                if action.position[0] > reading.tick:
                    yield f"the results of tick={reading.tick} lack {action}"


def check_connected_students_are_not_absent(record):
    """An epoch is open from its first saved outcome until its last saved command is sent."""
    arena_id = record.scores[0].arena_id
    saved_at = {(o.session_id, o.sequence): o.received_at for o in record.outcomes if o.is_saved}
    epochs = {}
    for command in record.commands:
        received_at = saved_at.get((command.session_id, command.sequence))
        if received_at and command.arena_id == arena_id:
            key = command.participant_id, command.session_id, command.epoch
            opened_at, used_at = epochs.get(key, (math.inf, 0))
            epochs[key] = min(opened_at, received_at), max(used_at, command.sent_at)
    for action in record.teacher_actions:
        if action.arena_id == arena_id and action.status == 200:
            tick, index = action.position
            logged = record.histories[arena_id].commands[tick][index]
            for (participant_id, *_), (opened_at, used_at) in epochs.items():
                is_connected = opened_at < action.sent_at and action.answered_at < used_at
                if is_connected and logged.lists_absence(participant_id):
                    yield f"tick={tick} lists the connected participant_id={participant_id}"


def check_departed_student_is_absent(record):
    """After a failure, a start_round may list nobody. Any other lists who was absent before."""
    log = record.histories[record.scores[0].arena_id].commands
    departed_id, is_listed = record.departed_participant_id, False
    if departed_id is None:
        return
    for tick in sorted(log):
        for command in log[tick]:
            if command.lists_absence(departed_id):
                is_listed = True
            elif is_listed and command.absent_ranges:
                yield f"tick={tick} omits the departed participant_id={departed_id}"
    if not is_listed:
        yield f"no start_round lists the departed participant_id={departed_id}"
