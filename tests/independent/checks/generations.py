"""Checks of all that clients received, including ticks that were abandoned later."""

from checks.commands import get_key
from checks.views import describe_delivery, get_command_count


def check_each_generation_has_one_history(record):
    """A client may take a command's result from the frame of its acknowledgement's generation."""
    hashes, command_counts, keys = {}, {}, {}
    for delivery in record.deliveries + record.discarded_deliveries:
        position = delivery.arena_id, *delivery.position
        if hashes.setdefault(position, delivery.state_hash) != delivery.state_hash:
            yield f"{describe_delivery(delivery)} has a second hash in {position=}"
        if not delivery.snapshot_reason:
            command_counts[position] = get_command_count(delivery)
    for outcome in record.outcomes + record.discarded_outcomes:
        if outcome.is_saved:
            position = outcome.arena_id, outcome.generation, outcome.tick
            if keys.setdefault((position, outcome.index), get_key(outcome)) != get_key(outcome):
                yield f"{outcome} has the position of another command"
            if outcome.index >= command_counts.get(position, outcome.index + 1):
                yield f"{outcome} is not in the frame of its tick"
