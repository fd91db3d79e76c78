"""Checks of frames and snapshots. Each check yields a message per violation."""

from client import payloads
from client.view import View, read_header, read_results
from client.wire import DecodeError, Reader

STATUS_OK = 0


def describe_delivery(delivery):
    kind = "snapshot" if delivery.snapshot_reason else "frame"
    return f"{kind} of tick={delivery.tick} of arena_id={delivery.arena_id} at {delivery.viewer}"


def check_tick_order(record):
    previous_positions = {}
    for delivery in record.deliveries:
        previous = previous_positions.get(delivery.viewer, ())
        generation, tick = previous_positions[delivery.viewer] = delivery.position
        if delivery.snapshot_reason:
            is_ordered = delivery.snapshot_reason <= 4 and (generation, tick) >= previous
        elif delivery.ends_standby:
            is_ordered = (generation, tick) > previous
        else:
            is_ordered = (generation, tick - 1) == previous
        if not is_ordered:
            yield f"{describe_delivery(delivery)} follows (generation, tick)={previous}"


def check_viewers_agree(record):
    hashes, frames = {}, {}
    for delivery in record.deliveries:
        key, pair = (delivery.arena_id, delivery.tick), (delivery.state_hash, delivery.view_hash)
        is_equal = hashes.setdefault(key, pair) == pair
        if not delivery.snapshot_reason:
            is_equal &= frames.setdefault(key, delivery.payload) == delivery.payload
        if not is_equal:
            yield f"{describe_delivery(delivery)} differs from another viewer's"


def check_viewed_hash_is_logged(record):
    for delivery in record.deliveries:
        logged_hash = record.histories[delivery.arena_id].state_hashes.get(delivery.tick)
        if delivery.tick and delivery.state_hash != logged_hash:
            yield f"{describe_delivery(delivery)}: {delivery.state_hash} != logged {logged_hash}"


def get_command_count(frame):
    reader = Reader(frame.payload)
    read_header(reader)
    return read_results(reader)[0]


def check_frames_count_logged_commands(record):
    for delivery in record.deliveries:
        if not delivery.snapshot_reason:
            command_count = get_command_count(delivery)
            commands = record.histories[delivery.arena_id].commands.get(delivery.tick, [])
            if command_count != len(commands):
                yield f"{describe_delivery(delivery)}: {command_count} != logged {len(commands)}"


def find_wrong_spawns(view, previous_body_ids, frame, commands):
    """Compares the bodies that a frame adds with the tick's logged commands."""
    reader = Reader(frame)
    read_header(reader)
    _, results = read_results(reader)
    added_ids, removed_ids = view.bodies.keys() - previous_body_ids, set()
    for index, command in reversed(list(enumerate(commands))):
        status, body_id = results.get(index, (STATUS_OK, 0))
        if status != STATUS_OK:
            continue
        if command.payload[0] == payloads.REMOVE_BODY:
            removed_ids.add(int.from_bytes(command.payload[1:], "little"))
        elif command.payload[0] == payloads.START_ROUND:
            # Every body is replaced.
            added_ids, removed_ids = set(), previous_body_ids
        elif command.payload[0] == payloads.CLAIM_ROVER:
            added_ids.discard(body_id)
        elif command.payload[0] == payloads.SPAWN and body_id not in removed_ids:
            body = view.bodies[body_id] if body_id in added_ids else None
            added_ids.discard(body_id)
            radius = payloads.decode_spawn_radius(command.payload)
            is_equal = body and abs(body.half_extent[0] - radius) <= 512
            if not is_equal or body.owner != command.participant_id:
                yield f"{command} at tick={view.header.tick} added body={body}"
    if added_ids or removed_ids & view.bodies.keys():
        yield f"tick={view.header.tick} has extra added_ids={added_ids} or keeps {removed_ids}"


def decode_views(deliveries):
    """Yields (delivery, View or DecodeError, previous body ids) for each distinct payload."""
    distinct = {(d.arena_id, d.payload): d for d in deliveries}.values()
    views = {}
    for delivery in sorted(distinct, key=lambda d: (d.tick, d.snapshot_reason)):
        view, previous_body_ids = views.pop(delivery.arena_id, None), None
        try:
            if delivery.snapshot_reason:
                view = View(delivery.payload)
            elif view and view.header.tick + 1 == delivery.tick:
                previous_body_ids = set(view.bodies)
                view.apply_frame(delivery.payload)
            else:
                raise DecodeError("the previous tick has no view")
            views[delivery.arena_id] = view
        except DecodeError as error:
            view = error
        yield delivery, view, previous_body_ids


def check_decoded_views(record):
    """check_viewers_agree covers the copies of a payload."""
    for delivery, view, previous_body_ids in decode_views(record.deliveries):
        if isinstance(view, DecodeError):
            yield f"{describe_delivery(delivery)}: {view}"
        elif not delivery.snapshot_reason:
            commands = record.histories[delivery.arena_id].commands.get(delivery.tick, [])
            yield from find_wrong_spawns(view, previous_body_ids, delivery.payload, commands)
