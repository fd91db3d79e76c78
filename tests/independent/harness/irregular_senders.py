"""Senders of delayed copies, invalid commands and too many commands."""

import asyncio
import contextlib
import itertools
import time

from client import messages, payloads
from record import Burst

INVALID_COMMANDS = (
    (b"", "malformed"),
    (b"\xee", "malformed"),
    (payloads.encode_force(0, 1, 1, 1)[:-1], "malformed"),
    (payloads.encode_claim_rover() + b"\0", "malformed"),
    (payloads.encode_force(0, 31000, 0, 1), "invalid_argument"),
    (payloads.encode_force(0, 1, 1, 0), "invalid_argument"),
    (payloads.encode_drive(11, 0, 1), "invalid_argument"),
    (payloads.encode_spawn_circle(0.01, 0, 0), "invalid_argument"),
    (payloads.encode_set_paused(True), "permission_denied"),
    (payloads.encode_claim_rover() * 300, "too_large"),
)
# Commands per gateway. Two gateways together exceed the documented bucket.
BURST_SIZE = 100
REOPENED_BURST_SIZE = 400


async def send_invalid_commands(workload, arena_id, uses_routers):
    session = await workload.join_student(arena_id)
    if uses_routers:
        session.use_routers()
    cases = [(payload, 0, code) for payload, code in INVALID_COMMANDS]
    cases += [(workload.generate_force(), 1, "tick_closed")]
    cases += [(workload.generate_force(), 2**40, "invalid_argument")]
    for payload, target_tick, code in itertools.cycle(cases):
        await asyncio.sleep(0.1)
        if not session.is_usable():
            await session.open_epoch()
        if session.newest_tick:
            await session.submit_command(payload, target_tick, [code], is_valid=False)
        await session.submit_command(workload.generate_force())


async def send_bursts(workload, arena_id):
    """Exceeds the rate limit as one identity on two gateways, or on a gateway and a router."""
    for burst_index in itertools.count():
        await asyncio.sleep(4)
        identity = await workload.api.join_arena(arena_id, "student")
        sessions = [workload.create_session(identity) for _ in range(2)]
        if burst_index % 3 == 0:
            sessions[1].use_routers()
        for url_index, session in enumerate(sessions):
            session.url_index = url_index
            await session.open_epoch()
        if burst_index % 4 == 1:
            await sessions[0].open_epoch()
        is_reopened = any(session.epoch > 1 for session in sessions)
        started_at = time.monotonic()
        for session in sessions * (REOPENED_BURST_SIZE if is_reopened else BURST_SIZE):
            await session.submit_command(workload.generate_force(), 0, ["rate_limited"])
        for session in sessions:
            await session.resolve_commands()
            session.abandon_connection(linger_s=0)
        session_ids = tuple(session.session_id for session in sessions)
        workload.record.bursts.append(Burst(session_ids, is_reopened, started_at, time.monotonic()))
        workload.record.event_counts["burst"] += 1


async def send_delayed_copies(workload, arena_id):
    """Delivers an epoch's messages during and after the opening of the next epoch."""
    session = await workload.join_student(arena_id)
    session.use_routers(keeps_gateways=True)
    await session.open_epoch()
    while True:
        old_connection, old_open = session.connection, session.encode_open_epoch(session.epoch)
        held = [session.prepare_command(workload.generate_force()) for _ in range(4)]
        session.abandon_connection(linger_s=1)
        opening = workload.task_group.create_task(session.open_epoch())
        try:
            for message in held[:3]:
                await asyncio.sleep(workload.random.uniform(0, 0.015))
                await old_connection.send_message(message)
            await opening
        finally:
            opening.cancel()
        await old_connection.send_message(held[3])
        await replay_messages(workload, session, [old_open, *held])
        workload.record.event_counts["delayed copy"] += 1 + len(held)
        await asyncio.sleep(0.4)


async def replay_messages(workload, session, old_messages):
    """Repeats an old epoch on a new connection. Its responses are not outcomes of the session."""
    url = workload.random.choice(session.identity["gateway_urls"])
    with contextlib.suppress(*messages.TRANSPORT_ERRORS):
        websocket = await messages.connect_websocket(url)
        try:
            await websocket.send(old_messages[0])
            with contextlib.suppress(asyncio.TimeoutError):
                async with asyncio.timeout(0.2):
                    await websocket.recv()
            for message in old_messages[1:]:
                await websocket.send(message)
            await asyncio.sleep(0.05)
        finally:
            websocket.transport.abort()
