"""Checks of teacher actions, revocations, experiments, imports and forks."""

import math
from collections import Counter, defaultdict

from checks.commands import list_logged_commands
from client import payloads

# The statuses that promise that nothing changed.
REFUSED_STATUSES = 429, 503


def get_teacher_positions(record):
    """Returns every (tick, index) of each logged teacher command, by (arena id, payload)."""
    positions = defaultdict(list)
    for command, (arena_id, *position) in list_logged_commands(record, is_teacher=True):
        positions[arena_id, command.payload].append(tuple(position))
    return positions


def get_removal_key(revocation):
    return revocation.arena_id, payloads.encode_remove_participant(revocation.participant_id, True)


def check_teacher_actions(record):
    positions_by_key = get_teacher_positions(record)
    actions_by_key = defaultdict(list)
    for action in record.teacher_actions:
        actions_by_key[action.arena_id, action.payload].append(action)
    for key, actions in actions_by_key.items():
        positions = Counter(positions_by_key.pop(key, []))
        confirmed = Counter(action.position for action in actions if action.position)
        count_max = sum(action.status not in REFUSED_STATUSES for action in actions)
        if confirmed - positions or positions.total() > count_max:
            yield f"{actions} are logged at positions={list(positions)}"
    removals = {get_removal_key(r) for r in record.revocations if r.kind == "participant"}
    for key in positions_by_key.keys() - removals:
        yield f"nobody sent the teacher command {key} at positions={positions_by_key[key]}"


def describe_revocation(revocation):
    return str(revocation._replace(token=revocation.token[-8:]))


def check_revoked_tokens_are_refused(record):
    """A subject's revocation binds a gateway once it has confirmed or enforced it."""
    revocations = {r.token: r for r in record.revocations if r.is_confirmed}
    refusal_times = {(r.token, r.gateway_url): r.answered_at for r in revocations.values()}
    for use in record.token_uses:
        revocation, key = revocations.get(use.token), (use.token, use.gateway_url)
        if not use.is_accepted:
            refusal_times.setdefault(key, use.answered_at)
        elif revocation:
            is_subject = revocation.kind == "subject"
            bound_at = refusal_times.get(key, math.inf) if is_subject else revocation.answered_at
            if use.sent_at > bound_at:
                yield f"{use[1:]} follows {describe_revocation(revocation)}"


def check_revocations_persist(record):
    for revocation in record.revocations:
        is_accepted = record.final_token_states[revocation.token]
        if revocation.is_confirmed if is_accepted else revocation.status in REFUSED_STATUSES:
            yield f"{describe_revocation(revocation)} ends with is_accepted={is_accepted}"


def check_removal_is_complete(record):
    """A student loses their identity and their objects, or neither."""
    positions_by_key = get_teacher_positions(record)
    for revocation in record.revocations:
        positions = positions_by_key[get_removal_key(revocation)]
        is_accepted = record.final_token_states[revocation.token]
        if revocation.kind == "participant" and is_accepted == bool(positions):
            yield f"{describe_revocation(revocation)}: {is_accepted=}, removed at {positions}"


def check_experiment_directory(record):
    for experiment in record.expected_experiments.keys() | set(record.listed_experiments):
        count = record.listed_experiments.count(experiment)
        must_exist = record.expected_experiments.get(experiment, False)
        if count != (min(count, 1) if must_exist is None else must_exist):
            yield f"{experiment} is listed {count} times"


def get_replay_input(history, ticks):
    return [
        (tick, history.state_hashes[tick], [c[2:] for c in history.commands[tick]])
        for tick in ticks
    ]


def check_imports_equal_their_source(record):
    """Also holds for an import whose request failed, if its arena is visible."""
    for experiment, history in record.imported_histories:
        ticks = list(range(experiment.first_tick, experiment.last_tick + 1))
        source = record.histories[experiment.arena_id]
        if sorted(history.commands) != ticks or sorted(history.state_hashes) != ticks:
            yield f"the import of {experiment} has tick_count={len(history.commands)}"
        elif get_replay_input(history, ticks) != get_replay_input(source, ticks):
            yield f"the import of {experiment} differs from its source"


def check_forks_agree(record):
    for source, states in record.fork_states.items():
        if len(set(states)) != 1 or not states[0]:
            yield f"the forks of experiment={source!r} have no common initial state"
