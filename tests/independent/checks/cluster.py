"""Checks of the exports and of the states that the harness waited for."""

# Events without which some check would pass without having tested anything.
REQUIRED_EVENTS = (
    "command acknowledged",
    "command saved",
    "command not_saved",
    "command refused rate_limited",
    "command refused tick_closed",
    "command refused malformed",
    "command refused permission_denied",
    "delayed copy",
    "resume by frames",
    "session on a router",
    "teacher action 200",
    "experiment saved",
    "experiment imported",
    "fork compared",
)


def check_history_never_changes(record):
    for earlier in record.intermediate_histories:
        final = record.histories[earlier.arena_id]
        for field in "commands", "state_hashes":
            for tick, value in getattr(earlier, field).items():
                if getattr(final, field).get(tick) != value:
                    yield f"{field} of tick={tick} of arena_id={earlier.arena_id} changed"


def check_history_has_no_gap(record):
    for arena_id, history in record.histories.items():
        for ticks in history.commands, history.state_hashes:
            if sorted(ticks) != list(range(1, len(ticks) + 1)):
                yield f"the history of arena_id={arena_id} has a gap"


def check_replay_matches(record):
    for arena_id, history in record.histories.items():
        exit_code, result = record.replays[arena_id]
        if exit_code or result["matched_hash_count"] < len(history.state_hashes):
            yield f"replay of arena_id={arena_id}: exit_code={exit_code} {result}"


def check_arena_directory(record):
    for name in record.expected_arenas.keys() | set(record.listed_arenas):
        count = record.listed_arenas.count(name)
        if name.startswith("temporary") and count != record.expected_arenas.get(
            name, min(count, 1)
        ):
            yield f"arena name={name} is listed {count} times"


def find_unmet_expectations(record, group):
    for expectation in record.expectations:
        if expectation.group == group and expectation.expected != expectation.actual:
            yield str(expectation)


def check_progress(record):
    return find_unmet_expectations(record, "progress")


def check_pause_is_reported(record):
    return find_unmet_expectations(record, "paused")


def check_diverged_replica_is_fenced(record):
    return find_unmet_expectations(record, "fence")


def check_documented_errors(record):
    return find_unmet_expectations(record, "api")


def check_maintenance_completes(record):
    return find_unmet_expectations(record, "maintenance")


def check_revocation_takes_effect(record):
    return find_unmet_expectations(record, "revocation")


def check_evictions_are_bounded(record):
    return find_unmet_expectations(record, "eviction")


def check_waiting_arenas_start(record):
    return find_unmet_expectations(record, "admission")


def check_no_node_crashes(record):
    return find_unmet_expectations(record, "crash")


def check_required_events(record):
    return (
        f"event={name!r} never occurred"
        for name in (*REQUIRED_EVENTS, *record.required_events)
        if not record.event_counts[name]
    )
