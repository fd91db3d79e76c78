"""A teacher who changes permissions and revokes students, and the students who try to return."""

import asyncio
import contextlib
import itertools
import json
import math
import time

from client import messages, payloads
from client.http_api import send_request
from client.viewer import Viewer
from harness.workload import cancel_tasks
from record import Revocation, TokenUse

ENDPOINTS = "join", "experiments", "commands"
# A revocation takes effect only once the harness has healed the current fault.
CLOSE_TIMEOUT_S = 180


async def send_teacher_actions(workload, arena_id):
    """The quotas make each action's payload unique."""
    for index in itertools.count():
        await asyncio.sleep(0.1)
        permissions = {
            "can_move_unowned": True,
            "can_move_others": False,
            "can_remove_others": False,
            "body_quota": 20 + index % 200,
            "joint_quota": 20 + index // 200,
        }
        payload = payloads.encode_set_permissions(**permissions)
        body = {"action": "set_permissions", **permissions}
        status = await workload.send_action(arena_id, payload, body)
        workload.record.event_counts[f"teacher action {status}"] += 1


async def try_open_epoch(url, token, session_id):
    with contextlib.suppress(*messages.TRANSPORT_ERRORS):
        websocket = await messages.connect_websocket(f"ws{url.removeprefix('http')}/v1/commands")
        try:
            async with asyncio.timeout(2):
                await websocket.send(messages.encode_open_epoch(session_id, 1, 0, token))
                while (message := await websocket.recv())[0] == messages.GENERATION_NOTICE:
                    pass
        finally:
            websocket.transport.abort()
        if message[0] == messages.CONNECTION_ERROR:
            return False if messages.ERROR_NAMES[message[1]] == "token_revoked" else None
        return message[0] == messages.EPOCH_OPENED or None
    return None


async def try_token(workload, revocation, url, endpoint):
    """Returns whether the gateway accepted the token, or None if it did not decide."""
    token = revocation.token
    if endpoint == "commands":
        return await try_open_epoch(url, token, workload.random.getrandbits(64))
    method = "POST" if endpoint == "join" else "GET"
    path = f"/v1/arenas/{revocation.arena_id}/{endpoint}"
    status, content = await send_request(url, method, path, token)
    if status == 401 and json.loads(content)["error"]["code"] == "token_revoked":
        return False
    return status == 200 or None


async def record_token_use(workload, revocation, url, endpoint):
    sent_at = time.monotonic()
    is_accepted = await try_token(workload, revocation, url, endpoint)
    if is_accepted is not None:
        use = TokenUse(revocation.token, url, endpoint, sent_at, time.monotonic(), is_accepted)
        workload.record.token_uses.append(use)


async def get_token_states(observer, answered_before=math.inf):
    """Returns whether the token of each revocation before `answered_before` is accepted now."""
    workload, states = observer.workload, {}

    async def find_undecided_tokens():
        for revocation in workload.record.revocations:
            if revocation.answered_at < answered_before and states.get(revocation.token) is None:
                url = workload.random.choice(workload.api.gateway_urls)
                states[revocation.token] = await try_token(workload, revocation, url, "join")
        return [token[-8:] for token, is_accepted in states.items() if is_accepted is None]

    await observer.wait_until_resolved("progress", "token states", find_undecided_tokens)
    return states


async def reuse_revoked_tokens(workload, arena_id):
    choose = workload.random.choice
    while True:
        await asyncio.sleep(0.05)
        revocations = [r for r in workload.record.revocations if r.arena_id == arena_id]
        if revocations:
            url, endpoint = choose(workload.api.gateway_urls), choose(ENDPOINTS)
            use = record_token_use(workload, choose(revocations), url, endpoint)
            workload.task_group.create_task(use)


async def join_with_link(workload, arena_id):
    """Returns the id of a new link, and an open session of a student who joined with it."""
    api = workload.api
    link = await api.fetch_json("POST", f"/v1/arenas/{arena_id}/links", {"role": "student"})
    session = workload.create_session(await api.fetch_json("POST", "/v1/join", token=link["token"]))
    if workload.random.random() < 0.5:
        session.use_routers()
    await session.open_epoch()
    return link["id"], session


async def revoke_student(workload, kind, link_id, session, url=None):
    """Sends one request, and at once tries the token on every gateway if that succeeded."""
    record, arena_id, token = (
        workload.record,
        session.identity["arena_id"],
        session.identity["token"],
    )
    request = {
        "participant": ("DELETE", f"/v1/arenas/{arena_id}/participants/{session.participant_id}"),
        "link": ("DELETE", f"/v1/arenas/{arena_id}/links/{link_id}"),
        "subject": ("POST", "/v1/revocations", {"token": token}),
    }[kind]
    session.may_be_revoked = True
    workload.sessions.remove(session)
    record.revoked_session_ids.add(session.session_id)
    url, status = url or workload.random.choice(workload.api.gateway_urls), None
    try:
        status, _ = await workload.send_once(*request, url=url)
    finally:
        revocation = Revocation(
            kind, arena_id, session.participant_id, token, url, status, time.monotonic()
        )
        record.revocations.append(revocation)
    record.event_counts[f"{kind} revocation {status}"] += 1
    for url, endpoint in itertools.product(workload.api.gateway_urls[:3], ENDPOINTS):
        workload.task_group.create_task(record_token_use(workload, revocation, url, endpoint))
    return revocation


async def revoke_students(observer, arena_id):
    """Each student is sending commands and watching when they are revoked."""
    workload = observer.workload
    for kind in itertools.cycle(("participant", "link", "subject")):
        link_id, session = await join_with_link(workload, arena_id)
        viewer = Viewer(workload.record, session.identity["subject"], session.identity, 0)
        viewer.may_be_revoked = True

        async def find_open_connections():
            return [type(client).__name__ for client in (session, viewer) if not client.is_revoked]

        tasks = [
            workload.start_viewer(viewer.watch_arena()),
            workload.start_sender(workload.run_student(session, viewer)),
        ]
        await asyncio.sleep(workload.random.uniform(0.3, 1.5))
        if (await revoke_student(workload, kind, link_id, session)).is_confirmed:
            await observer.wait_until_resolved(
                "revocation", f"close after {kind=}", find_open_connections, CLOSE_TIMEOUT_S
            )
        await cancel_tasks(tasks)
        session.abandon_connection(linger_s=0)
