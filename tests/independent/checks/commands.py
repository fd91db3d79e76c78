"""Checks of commands and their outcomes. Each check yields a message per violation."""

from collections import Counter

BUCKET_SIZE = 90
REOPENED_BUCKET_SIZE = 602
REFILL_PER_S = 36


def get_key(event):
    return event.session_id, event.sequence


def list_logged_commands(record, is_teacher=False):
    """Yields the students' or teachers' commands with their (arena id, tick, index)."""
    for arena_id, history in record.histories.items():
        for tick, commands in history.commands.items():
            for index, command in enumerate(commands):
                if command.is_teacher == is_teacher and not command.is_engine_upgrade:
                    yield command, (arena_id, tick, index)


def get_positions(record):
    return {get_key(command): position for command, position in list_logged_commands(record)}


def check_saved_at_acknowledged_position(record):
    positions = get_positions(record)
    for outcome in record.outcomes:
        position = positions.get(get_key(outcome))
        if outcome.is_saved and position != (outcome.arena_id, outcome.tick, outcome.index):
            yield f"{outcome} is logged at position={position}"


def check_logged_once(record):
    counts = Counter(get_key(command) for command, _ in list_logged_commands(record))
    yield from (f"key={key} is logged {count} times" for key, count in counts.items() if count > 1)


def check_logged_as_sent(record):
    sent = {get_key(c): (c.arena_id, c.participant_id, c.payload) for c in record.commands}
    for command, (arena_id, tick, _) in list_logged_commands(record):
        if sent.get(get_key(command)) != (arena_id, command.participant_id, command.payload):
            yield f"{command} at tick={tick} was sent as {sent.get(get_key(command))}"


def check_scheduled_at_target_tick(record):
    positions = get_positions(record)
    for command in record.commands:
        position = positions.get(get_key(command))
        if command.target_tick and position and position[1] != command.target_tick:
            yield f"{command} is logged at position={position}"


def check_never_saved_after_expiry(record):
    positions = get_positions(record)
    for command in record.commands:
        position = positions.get(get_key(command))
        if position and 0 < command.expiry_tick < position[1]:
            yield f"{command} is logged at position={position}"


def check_every_command_has_outcome(record):
    keys = set(map(get_key, record.outcomes))
    for command in record.commands:
        if get_key(command) not in keys and command.session_id not in record.revoked_session_ids:
            yield f"{command} has no outcome"


def check_refused_never_applied(record):
    positions = get_positions(record)
    for outcome in record.outcomes:
        if not outcome.is_saved and get_key(outcome) in positions:
            yield f"{outcome} is logged at position={positions[get_key(outcome)]}"


def check_refusal_codes(record):
    commands = {get_key(command): command for command in record.commands}
    for outcome in record.outcomes:
        command = commands[get_key(outcome)]
        is_permitted = outcome.code in command.permitted_refusals or outcome.code == "overloaded"
        if outcome.kind == "refused" and not is_permitted:
            yield f"{outcome} of {command}"


def check_invalid_never_applied(record):
    positions = get_positions(record)
    for command in record.commands:
        if not command.is_valid and get_key(command) in positions:
            yield f"{command} is logged at position={positions[get_key(command)]}"


def check_rate_limit_across_gateways(record):
    counts = Counter(command.session_id for command, _ in list_logged_commands(record))
    for burst in record.bursts:
        saved_count = sum(counts[session_id] for session_id in burst.session_ids)
        bucket_size = REOPENED_BUCKET_SIZE if burst.is_reopened else BUCKET_SIZE
        if saved_count > bucket_size + REFILL_PER_S * (burst.ended_at - burst.started_at):
            yield f"{burst} has saved_count={saved_count}"
