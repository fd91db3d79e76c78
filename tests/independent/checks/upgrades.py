"""Checks the engine upgrades in the histories."""

import math
from collections import Counter


def check_engine_changes_at_finalization(record):
    """An arena changes its engine at most once, and only after `finalize-upgrade` began."""
    started_at = record.finalization_started_at
    started_at = math.inf if started_at is None else started_at
    earlier_ticks = Counter()
    for delivery in record.deliveries:
        if delivery.received_at < started_at:
            earlier_ticks[delivery.arena_id] = max(earlier_ticks[delivery.arena_id], delivery.tick)
    final_ids = {d.arena_id for d in record.deliveries if d.received_at > started_at}
    for arena_id, history in record.histories.items():
        positions = [
            (tick, index - len(commands))
            for tick, commands in history.commands.items()
            for index, command in enumerate(commands)
            if command.is_engine_upgrade
        ]
        is_required = arena_id in final_ids and arena_id in earlier_ticks
        if not is_required <= len(positions) <= (started_at < math.inf):
            yield f"arena_id={arena_id} has engine upgrades at positions={positions}"
        for tick, index_from_end in positions:
            if tick <= earlier_ticks[arena_id] or index_from_end != -1:
                yield f"arena_id={arena_id} has an early or misplaced upgrade at tick={tick}"
