"""Doctors a record so that it breaks a promise, to show that each check can fire.

A mutation receives a copy whose containers it may change. Their elements are immutable.
"""

import collections
import copy
import dataclasses
import functools
import math

from checks import (
    administration,
    backup,
    cluster,
    commands,
    coursework,
    generations,
    owners,
    scores,
    timeline,
    upgrades,
    views,
)
from client import payloads
from record import Experiment, LoggedCommand, ProgramRequest, QuorumLoss, Record, TokenUse


def copy_record(record):
    fields = {f.name: copy.copy(getattr(record, f.name)) for f in dataclasses.fields(record)}
    fields["histories"] = {
        arena_id: h._replace(commands=dict(h.commands), state_hashes=dict(h.state_hashes))
        for arena_id, h in record.histories.items()
    }
    return Record(**fields)


def replace_first(events, predicate, get_changes):
    index, event = next((i, event) for i, event in enumerate(events) if predicate(event))
    events[index] = event._replace(**get_changes(event))


def get_first_saved(record):
    """Returns an acknowledgement, and the commands by tick of its arena."""
    outcome = next(outcome for outcome in record.outcomes if outcome.is_saved)
    return outcome, record.histories[outcome.arena_id].commands


def get_first_frame(record):
    return next(d for d in record.deliveries if not d.snapshot_reason and not d.ends_standby)


def append_to_log(record, command):
    logged = LoggedCommand(*commands.get_key(command), command.participant_id, command.payload)
    log = record.histories[command.arena_id].commands
    log[1] = log[1] + [logged]


def append_by_outcome(record, kind):
    key = commands.get_key(next(outcome for outcome in record.outcomes if outcome.kind == kind))
    append_to_log(record, next(c for c in record.commands if commands.get_key(c) == key))


def lose_command(record):
    outcome, log = get_first_saved(record)
    log[outcome.tick] = []


def acknowledge_wrong_tick(record):
    replace_first(record.outcomes, lambda o: o.is_saved, lambda o: {"tick": o.tick + 1})


def duplicate_command(record):
    append_by_outcome(record, "acknowledged")


def apply_refused_command(record):
    append_by_outcome(record, "refused")


def apply_delayed_copy(record):
    append_by_outcome(record, "not_saved")


def apply_invalid_command(record):
    append_to_log(record, next(command for command in record.commands if not command.is_valid))


def apply_late_command(record):
    append_to_log(record, record.commands[-1]._replace(sequence=0))
    record.commands.append(record.commands[-1]._replace(sequence=0))


def alter_payload(record):
    outcome, log = get_first_saved(record)
    log[outcome.tick] = [command._replace(payload=b"\0") for command in log[outcome.tick]]


def miss_target_tick(record):
    record.commands = [
        c._replace(target_tick=c.target_tick + 1) if c.target_tick else c for c in record.commands
    ]


def drop_outcome(record):
    key = commands.get_key(record.outcomes[0])
    record.outcomes = [outcome for outcome in record.outcomes if commands.get_key(outcome) != key]


def limit_compliant_sender(record):
    record.outcomes.append(get_first_saved(record)[0]._replace(kind="refused", code="rate_limited"))


def admit_whole_burst(record):
    burst = min(record.bursts, key=lambda burst: burst.ended_at - burst.started_at)
    for command in record.commands:
        if command.session_id in burst.session_ids:
            append_to_log(record, command)


def skip_frame(record):
    record.deliveries.remove(get_first_frame(record))


def resume_after_another_tick(record):
    frame = next(delivery for delivery in record.deliveries if delivery.ends_standby)
    record.deliveries = [frame, frame._replace(tick=frame.tick + 2, ends_standby=False)]


def reuse_generation_for_frames(record):
    delivery = record.deliveries[0]
    record.discarded_deliveries.append(delivery._replace(state_hash=delivery.state_hash ^ 1))


def reuse_generation_for_outcomes(record):
    outcome = next(o for o in record.outcomes if o.is_saved)
    record.discarded_outcomes.append(outcome._replace(sequence=0))


def repeat_frame(record):
    record.deliveries.append(record.deliveries[-1]._replace(snapshot_reason=0))


def send_older_snapshot(record):
    record.deliveries.append(record.deliveries[-1]._replace(snapshot_reason=2, tick=1))


def serve_different_frame(record):
    frame = get_first_frame(record)
    record.deliveries.append(frame._replace(viewer="other", payload=frame.payload + b"\1"))


def serve_diverged_state(record):
    replace_first(record.deliveries, lambda d: d.tick, lambda d: {"state_hash": d.state_hash ^ 1})


def log_unapplied_command(record):
    frame = get_first_frame(record)
    log = record.histories[frame.arena_id].commands
    log[frame.tick] = log[frame.tick] + [LoggedCommand(0, 0, 0, payloads.encode_claim_rover())]


def corrupt_snapshot(record):
    def flip_bit(snapshot):
        payload = bytearray(snapshot.payload)
        payload[len(payload) // 2] ^= 1
        return {"payload": bytes(payload)}

    replace_first(record.deliveries, lambda delivery: delivery.snapshot_reason, flip_bit)


def spawn_for_wrong_owner(record):
    for history in record.histories.values():
        for tick, logged in history.commands.items():
            history.commands[tick] = [command._replace(participant_id=0) for command in logged]


def understate_age(record):
    replace_first(record.deliveries, bool, lambda d: {"local_closed_at": d.received_at + 0.001})


def commit_without_quorum(record):
    record.quorum_losses = [QuorumLoss("doctored", 0, get_first_saved(record)[0].received_at + 1)]
    record.deliveries = []


def serve_without_quorum(record):
    record.quorum_losses = [QuorumLoss("doctored", 0, record.deliveries[-1].received_at)]
    record.outcomes = []


def fork_history(record):
    record.intermediate_histories = list(copy_record(record).histories.values())
    lose_command(record)


def omit_tick(record):
    del get_first_saved(record)[1][1]


def fail_replay(record):
    record.replays[min(record.replays)] = 1, {}


def lose_arena(record):
    record.expected_arenas["temporary-lost"] = True


def restore_deleted_arena(record):
    record.expected_arenas["temporary-deleted"] = False
    record.listed_arenas.append("temporary-deleted")


def omit_required_event(record):
    del record.event_counts[cluster.REQUIRED_EVENTS[0]]


def get_unique_saved_action(record):
    """An unanswered request with the same payload would explain a further logged copy."""
    counts = collections.Counter(action.payload for action in record.teacher_actions)
    return next(a for a in record.teacher_actions if a.position and counts[a.payload] == 1)


def replace_saved_action(record, **changes):
    action = get_unique_saved_action(record)
    replace_first(record.teacher_actions, action.__eq__, lambda _: changes)


def misreport_action(record):
    replace_saved_action(record, position=(0, 0))


def apply_refused_action(record):
    replace_saved_action(record, status=503, position=None)


def repeat_action(record):
    action = get_unique_saved_action(record)
    log = record.histories[action.arena_id].commands
    log[1] = log[1] + [LoggedCommand(0, 0, 0, action.payload, is_teacher=True)]


def log_unrequested_action(record):
    log = get_first_saved(record)[1]
    log[1] = log[1] + [LoggedCommand(0, 0, 0, payloads.encode_set_paused(True), is_teacher=True)]


def get_first_revocation(record, kind="participant"):
    return next(r for r in record.revocations if r.is_confirmed and r.kind == kind)


def make_accepted_use(revocation, gateway_url):
    sent_at = revocation.answered_at + 1
    return TokenUse(revocation.token, gateway_url, "join", sent_at, sent_at, is_accepted=True)


def accept_revoked_token(record):
    revocation = get_first_revocation(record)
    record.token_uses.append(make_accepted_use(revocation, "http://other"))


def accept_revoked_subject(record):
    revocation = get_first_revocation(record, "subject")
    record.token_uses.append(make_accepted_use(revocation, revocation.gateway_url))


def forget_revocation(record):
    record.final_token_states[get_first_revocation(record).token] = True


def apply_refused_revocation(record):
    record.revocations.append(get_first_revocation(record)._replace(status=503))


def keep_removed_objects(record):
    record.revocations.append(get_first_revocation(record)._replace(participant_id=2**31))


def lose_experiment(record):
    record.expected_experiments[Experiment("doctored", 0, 1, 2)] = True


def restore_deleted_experiment(record):
    record.expected_experiments[record.listed_experiments[0]] = False


def alter_experiment_range(record):
    replace_first(record.listed_experiments, bool, lambda e: {"last_tick": e.last_tick + 1})


def truncate_import(record):
    experiment, history = record.imported_histories[0]
    record.imported_histories[0] = experiment, history._replace(
        commands={t: c for t, c in history.commands.items() if t != experiment.last_tick}
    )


def fork_another_state(record):
    source, states = next(iter(record.fork_states.items()))
    record.fork_states[source] = [*states, b"doctored"]


def replace_restored_history(record, get_commands):
    arena_id = get_first_saved(record)[0].arena_id
    history = record.restore.histories[arena_id]
    changed = {arena_id: history._replace(commands=get_commands(history.commands))}
    record.restore = record.restore._replace(histories=record.restore.histories | changed)


def restore_older_history(record):
    replace_restored_history(record, lambda log: {1: log[1]})


def restore_other_commands(record):
    replace_restored_history(record, lambda log: log | {len(log): [LoggedCommand(0, 0, 0, b"")]})


def restore_other_action(record):
    action = LoggedCommand(0, 0, 0, b"", is_teacher=True)
    arena_id = get_first_saved(record)[0].arena_id
    histories = record.histories[arena_id], record.restore.histories[arena_id]
    tick = backup.count_common_ticks(*histories) + 1
    replace_restored_history(record, lambda log: log | {tick: [action]})


def restore_without_saved_action(record):
    replace_saved_action(record, payload=b"", answered_at=0)


def restore_without_entries(record):
    record.restore = record.restore._replace(listed_entries=frozenset())


def restore_deleted_entries(record):
    record.restore = record.restore._replace(listed_entries=set(record.restore.expected_entries))


def restore_without_revocation(record):
    record.restore = record.restore._replace(accepted_tokens={get_first_revocation(record).token})


def replace_confirmed_save(record, get_changes):
    replace_first(record.program_requests, lambda r: r.is_save and r.status == 200, get_changes)


def overwrite_other_tab(record):
    replace_confirmed_save(record, lambda save: {"base_version": save.base_version - 1})


def store_refused_save(record):
    save = next(r for r in record.program_requests if r.is_save and r.status == 200)
    record.program_requests.append(save._replace(status=409))


def read_outdated_program(record):
    record.program_requests.append(ProgramRequest(None, "first", math.inf, 200, math.inf, 1))


def lose_program_versions(record):
    record.program_versions = {1: "first"}


def restore_first_program_version(record):
    record.restore = record.restore._replace(program_versions={1: "first"})


def change_last_result(record, group, field):
    rounds = copy.deepcopy(record.scores[-1].rounds)
    rounds[0][group][0][field] += 1
    record.scores[-1] = record.scores[-1]._replace(rounds=rounds)


def miscount_score(record):
    change_last_result(record, "teams", "score")


def misrank_player(record):
    change_last_result(record, "players", "rank")


def score_one_tick_late(record):
    positions = record.match_positions
    record.match_positions = {tick: positions.get(tick + 1, []) for tick in positions}


def lose_corrections(record):
    log = record.histories[record.scores[0].arena_id].commands
    type_byte = bytes([payloads.ADJUST_SCORE])
    log.update({t: [c for c in log[t] if not c.payload.startswith(type_byte)] for t in log})


def alter_late_joiners_scoreboard(record):
    arena_id = record.scores[0].arena_id
    snapshot = [d for d in record.deliveries if d.snapshot_reason and d.arena_id == arena_id][-1]
    payload = snapshot.payload[:-1] + bytes([snapshot.payload[-1] ^ 2])
    record.deliveries = [snapshot._replace(payload=payload)]


def replace_absences(record, absent_ranges):
    log = record.histories[record.scores[0].arena_id].commands
    log.update({t: [c._replace(absent_ranges=absent_ranges) for c in log[t]] for t in log})


def list_connected_students(record):
    record.commands = [command._replace(epoch=1) for command in record.commands]
    replace_absences(record, (range(1, 3),))


def omit_departed_student(record):
    record.departed_participant_id = record.departed_participant_id or 1
    replace_absences(record, ())


def read_outdated_score(record):
    record.scores.append(record.scores[0]._replace(tick=0, sent_at=math.inf))


def upgrade_engine_early(record):
    record.finalization_started_at = math.inf
    get_first_saved(record)[1][1] = [LoggedCommand(0, 0, 0, bytes([payloads.UPGRADE_ENGINE]))]


def omit_engine_upgrade(record):
    record.finalization_started_at = record.finalization_started_at or record.scores[0].sent_at
    log = get_first_saved(record)[1]
    log.update({tick: [c for c in log[tick] if not c.is_engine_upgrade] for tick in log})


def save_expired_command(record):
    command = next(command for command in record.commands if command.expiry_tick)
    record.commands = [command]
    logged = LoggedCommand(*commands.get_key(command), command.participant_id, command.payload)
    log = record.histories[command.arena_id].commands
    log[max(log) + command.expiry_tick] = [logged]


def add_owner_request(record, method, status, get_arenas):
    """Adds a request that follows the creation of an arena which nobody deletes."""
    created = next(request for request in record.owner_requests if request.status == 201)
    time = created.answered_at + 1
    request = created._replace(method=method, sent_at=time, answered_at=time, status=status)
    record.owner_requests = [created, request._replace(arenas=get_arenas(*created.arenas[0]))]


def omit_listed_arena(record):
    add_owner_request(record, "GET", 200, lambda *_: ())


def list_deleted_arena(record):
    add_owner_request(record, "DELETE", 204, lambda *arena: (arena,))
    listing = record.owner_requests[0]._replace(method="GET", status=200, sent_at=math.inf)
    record.owner_requests.append(listing)


def exceed_quota(record):
    arenas = tuple((index, str(index)) for index in range(owners.ARENA_QUOTA))
    add_owner_request(record, "POST", 201, lambda *_: arenas)


def create_second_arena(record):
    add_owner_request(record, "POST", 201, lambda arena_id, name: ((arena_id + 1, name),))


def miss_expectation(group, record):
    record.add_expectation(group, "doctored", None, "timeout")


# Every check, with the mutations that it must detect.
MUTATIONS_BY_CHECK = {
    commands.check_saved_at_acknowledged_position: [lose_command, acknowledge_wrong_tick],
    commands.check_logged_once: [duplicate_command],
    commands.check_logged_as_sent: [alter_payload],
    commands.check_scheduled_at_target_tick: [miss_target_tick],
    commands.check_every_command_has_outcome: [drop_outcome],
    commands.check_refused_never_applied: [apply_refused_command, apply_delayed_copy],
    commands.check_refusal_codes: [limit_compliant_sender],
    commands.check_invalid_never_applied: [apply_invalid_command],
    commands.check_rate_limit_across_gateways: [admit_whole_burst],
    views.check_tick_order: [
        skip_frame,
        repeat_frame,
        send_older_snapshot,
        resume_after_another_tick,
    ],
    generations.check_each_generation_has_one_history: [
        reuse_generation_for_frames,
        reuse_generation_for_outcomes,
    ],
    views.check_viewers_agree: [serve_different_frame],
    views.check_viewed_hash_is_logged: [serve_diverged_state],
    views.check_frames_count_logged_commands: [log_unapplied_command],
    views.check_decoded_views: [corrupt_snapshot, spawn_for_wrong_owner],
    timeline.check_age_never_understated: [understate_age],
    timeline.check_closed_ticks_gain_no_commands: [apply_late_command],
    timeline.check_no_commit_without_quorum: [commit_without_quorum, serve_without_quorum],
    cluster.check_history_never_changes: [fork_history],
    cluster.check_history_has_no_gap: [omit_tick],
    cluster.check_replay_matches: [fail_replay],
    cluster.check_arena_directory: [lose_arena, restore_deleted_arena],
    cluster.check_progress: [functools.partial(miss_expectation, "progress")],
    cluster.check_pause_is_reported: [functools.partial(miss_expectation, "paused")],
    cluster.check_diverged_replica_is_fenced: [functools.partial(miss_expectation, "fence")],
    cluster.check_documented_errors: [functools.partial(miss_expectation, "api")],
    cluster.check_no_node_crashes: [functools.partial(miss_expectation, "crash")],
    cluster.check_maintenance_completes: [functools.partial(miss_expectation, "maintenance")],
    cluster.check_revocation_takes_effect: [functools.partial(miss_expectation, "revocation")],
    cluster.check_evictions_are_bounded: [functools.partial(miss_expectation, "eviction")],
    cluster.check_waiting_arenas_start: [functools.partial(miss_expectation, "admission")],
    cluster.check_required_events: [omit_required_event],
    administration.check_teacher_actions: [
        misreport_action,
        apply_refused_action,
        repeat_action,
        log_unrequested_action,
    ],
    administration.check_revoked_tokens_are_refused: [accept_revoked_token, accept_revoked_subject],
    administration.check_revocations_persist: [forget_revocation, apply_refused_revocation],
    administration.check_removal_is_complete: [keep_removed_objects],
    administration.check_experiment_directory: [
        lose_experiment,
        restore_deleted_experiment,
        alter_experiment_range,
    ],
    administration.check_imports_equal_their_source: [truncate_import],
    administration.check_forks_agree: [fork_another_state],
    coursework.check_program_versions_are_unique: [overwrite_other_tab, store_refused_save],
    coursework.check_program_reads_are_current: [read_outdated_program],
    coursework.check_programs_persist: [lose_program_versions],
    scores.check_results_follow_the_rules: [miscount_score, misrank_player, lose_corrections],
    scores.check_viewed_scores_follow_the_rules: [
        score_one_tick_late,
        alter_late_joiners_scoreboard,
    ],
    scores.check_results_are_current: [read_outdated_score],
    scores.check_connected_students_are_not_absent: [list_connected_students],
    scores.check_departed_student_is_absent: [omit_departed_student],
    upgrades.check_engine_changes_at_finalization: [upgrade_engine_early, omit_engine_upgrade],
}

# The same for a record of the variant `owners`.
OWNER_MUTATIONS_BY_CHECK = {
    commands.check_never_saved_after_expiry: [save_expired_command],
    owners.check_lists_are_exact: [omit_listed_arena, list_deleted_arena],
    owners.check_quota_holds: [exceed_quota],
    owners.check_each_key_has_one_arena: [create_second_arena],
}

# The same for a record that has a restore.
RESTORE_MUTATIONS_BY_CHECK = {
    coursework.check_programs_persist: [lose_program_versions, restore_first_program_version],
    backup.check_restored_history: [
        restore_older_history,
        restore_other_commands,
        restore_other_action,
        restore_without_saved_action,
    ],
    backup.check_restored_records: [
        restore_without_entries,
        restore_deleted_entries,
        restore_without_revocation,
    ],
}
