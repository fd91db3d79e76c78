"""Checks that compare when things happened. None of them depends on how fast the machine is."""

import math

from checks.commands import get_key, get_positions
from checks.views import describe_delivery


def get_closing_bounds(record):
    """Returns, by (arena id, tick), the first time at which any client knew it to be closed."""
    unscheduled = {get_key(command) for command in record.commands if not command.target_tick}
    outcomes = [o for o in record.outcomes if o.is_saved and get_key(o) in unscheduled]
    bounds, last_ticks = {}, {}
    for event in sorted(record.deliveries + outcomes, key=lambda event: event.received_at):
        last_tick = last_ticks.get(event.arena_id, -1)
        for tick in range(last_tick + 1, event.tick + 1):
            bounds[event.arena_id, tick] = event.received_at
        last_ticks[event.arena_id] = max(last_tick, event.tick)
    return bounds


def check_age_never_understated(record):
    """If this holds, a view that the staleness rule calls live is at most 250 ms old."""
    bounds = get_closing_bounds(record)
    for delivery in record.deliveries:
        excess_s = (delivery.local_closed_at or 0) - bounds[delivery.arena_id, delivery.tick]
        if excess_s > 0:
            yield f"{describe_delivery(delivery)} was closed {excess_s:.4f} s before its closed_at"


def check_closed_ticks_gain_no_commands(record):
    bounds, positions = get_closing_bounds(record), get_positions(record)
    for command in record.commands:
        position = positions.get(get_key(command))
        if position and bounds.get(position[:2], math.inf) < command.sent_at:
            yield f"{command} was sent after the tick of position={position} had closed"


def check_no_commit_without_quorum(record):
    sent_times = {get_key(command): command.sent_at for command in record.commands}
    for loss in record.quorum_losses:
        for outcome in record.outcomes:
            if outcome.is_saved and outcome.received_at < loss.ended_at:
                if sent_times[get_key(outcome)] > loss.started_at:
                    yield f"{outcome} was sent and saved during {loss}"
        for delivery in record.deliveries:
            if delivery.received_at < loss.ended_at:
                if (delivery.local_closed_at or 0) > loss.started_at:
                    yield f"{describe_delivery(delivery)} was closed and served during {loss}"
