"""Compares a restored cluster with the one that was backed up under load and faults."""

import itertools

from checks.administration import describe_revocation
from checks.commands import get_key
from checks.views import describe_delivery


def count_common_ticks(original, restored):
    for tick in itertools.count(1):
        hashes = original.state_hashes.get(tick), restored.state_hashes.get(tick)
        is_equal = None in hashes or hashes[0] == hashes[1]
        if not is_equal or restored.commands.get(tick, "absent") != original.commands.get(tick):
            return tick - 1


def check_restored_history(record):
    """Each arena continues from one moment during the backup, with its scheduled commands."""
    restore = record.restore
    scheduled = {get_key(command) for command in record.commands if command.target_tick}
    outcomes = [o for o in record.outcomes if o.is_saved]
    for outcome in outcomes:
        if outcome.received_at < restore.backup_started_at:
            commands = restore.histories[outcome.arena_id].commands.get(outcome.tick, [])
            if get_key(outcome) not in map(get_key, commands[outcome.index : outcome.index + 1]):
                yield f"{outcome} was not restored"
    for action in record.teacher_actions:
        if action.position and action.answered_at < restore.backup_started_at:
            tick, index = action.position
            commands = restore.histories[action.arena_id].commands.get(tick, [])
            if [command.payload for command in commands[index : index + 1]] != [action.payload]:
                yield f"{action} was not restored"
    for arena_id, original in record.histories.items():
        restored = restore.histories[arena_id]
        common_count = count_common_ticks(original, restored)
        for delivery in record.deliveries:
            if delivery.arena_id == arena_id and delivery.received_at < restore.backup_started_at:
                if delivery.tick > common_count:
                    yield f"{describe_delivery(delivery)} is beyond {common_count=}"
        for tick in range(common_count + 1, len(restored.commands) + 1):
            # An action of the HTTP API is saved for the next tick before that tick closes.
            expected = [
                command
                for command in original.commands.get(tick, [])
                if get_key(command) in scheduled
                or (command.is_teacher and tick == common_count + 1)
            ]
            if restored.commands[tick] != expected[: len(restored.commands[tick])]:
                yield f"tick={tick} of restored arena_id={arena_id} has other commands"
        exit_code, result = restore.replays[arena_id]
        if exit_code or result["matched_hash_count"] < len(restored.state_hashes):
            yield f"replay of restored arena_id={arena_id}: exit_code={exit_code} {result}"


def check_restored_records(record):
    restore = record.restore
    for entry, must_exist in restore.expected_entries.items():
        if (entry in restore.listed_entries) != must_exist:
            yield f"{entry} was {'not ' * must_exist}restored"
    for revocation in record.revocations:
        is_included = revocation.is_confirmed and revocation.answered_at < restore.backup_started_at
        if is_included and revocation.token in restore.accepted_tokens:
            yield f"{describe_revocation(revocation)} was not restored"
