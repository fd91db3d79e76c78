"""Requests that the docs say are refused, sent beside the load."""

import asyncio
import json

from client import messages
from client.http_api import send_request, sign_token


async def get_connection_error(url, *requests):
    """Returns the name of the ConnectionError that ends the connection, or the close code."""
    websocket = await messages.connect_websocket(url, timeout_s=60)
    try:
        async with asyncio.timeout(60):
            for request in requests:
                await websocket.send(request)
            async for message in websocket:
                if message[0] == messages.CONNECTION_ERROR:
                    return messages.ERROR_NAMES[message[1]]
    except messages.TRANSPORT_ERRORS:
        pass
    finally:
        websocket.transport.abort()
    return websocket.close_code


async def send_bad_messages(workload, arena_id):
    cluster = workload.cluster
    identity = await workload.api.join_arena(arena_id, "student")
    claims = {"role": "student", "arena": arena_id, "sub": "eve"}
    tokens = {
        "wrong key": (sign_token(b"k" * 32, aud="independent", **claims), "unauthenticated"),
        "wrong audience": (cluster.sign_token(aud="other", **claims), "unauthenticated"),
        "expired token": (cluster.sign_token(exp=1, **claims), "token_expired"),
    }
    encoders = {
        "gateway_urls": lambda token: messages.encode_open_epoch(1, 1, 0, token),
        "router_urls": lambda token: messages.encode_subscribe(0, 0, token),
    }
    for urls, encode_first_message in encoders.items():
        valid = encode_first_message(identity["token"])
        cases = {
            "unknown type": ([b"\x7f"], "malformed"),
            "missing field": ([valid[:2]], "malformed"),
            "extra bytes": ([valid, messages.encode_probe(1) + b"\0"], "malformed"),
            "unknown version": ([valid[:1] + b"\x7f" + valid[2:]], "unsupported_version"),
            "version 1": ([valid[:1] + b"\x01" + valid[2:]], "unsupported_version"),
            "message over 4 KiB": ([valid + b"x" * 4096], 1009),
        }
        cases.update({name: ([encode_first_message(t)], c) for name, (t, c) in tokens.items()})
        if urls == "gateway_urls":
            token = cluster.sign_token(**{**claims, "role": "spectator"})
            cases["spectator"] = [encode_first_message(token)], "permission_denied"
        for name, (requests, expected) in cases.items():
            actual = await get_connection_error(identity[urls][0], *requests)
            workload.record.add_expectation("api", f"{urls}: {name}", expected, actual)


async def send_bad_requests(workload, arena_id):
    cluster, admin = workload.cluster, workload.api.admin_token
    student = cluster.sign_token(role="student", arena=arena_id, sub="eve")
    other_teacher = cluster.sign_token(role="teacher", sub="mallory")
    expired = cluster.sign_token(role="admin", sub="checker", exp=1)
    arena, links = f"/v1/arenas/{arena_id}", f"/v1/arenas/{arena_id}/links"
    bad_scene = {"name": "a", "scene": {"bodies": [{"radius": 1, "density": 0}]}}
    cases = (
        ("GET", arena, "x", None, 401, "unauthenticated"),
        ("GET", arena, expired, None, 401, "token_expired"),
        ("GET", f"{arena}/history", student, None, 403, "permission_denied"),
        ("GET", f"{arena}/history", other_teacher, None, 403, "permission_denied"),
        ("DELETE", arena, other_teacher, None, 403, "permission_denied"),
        ("POST", links, student, {"role": "teacher"}, 403, "permission_denied"),
        ("POST", f"/v1/arenas/{arena_id + 1}/join", student, None, 403, "permission_denied"),
        ("POST", "/v1/tokens", other_teacher, {"role": "admin"}, 403, "permission_denied"),
        ("POST", "/v1/arenas", admin, bad_scene, 400, "invalid_argument"),
        ("POST", links, admin, {"role": "x" * 5000}, 413, "too_large"),
        ("GET", f"/v1/arenas/{arena_id + 10**9}", admin, None, 404, "not_found"),
    )
    for method, path, token, body, *expected in cases:
        status = None
        while status in (None, 503, 504):
            url = workload.api.gateway_urls[0]
            status, content = await send_request(url, method, path, token, body)
        actual = [status, json.loads(content or "{}").get("error", {}).get("code")]
        workload.record.add_expectation("api", f"{method} {path}", expected, actual)
