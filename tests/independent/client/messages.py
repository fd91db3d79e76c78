"""The WebSocket messages of docs/protocol.md."""

import asyncio
import struct

import websockets

from client.wire import encode_varint

VERSION = 2
PROBE, PROBE_ANSWER, CONNECTION_ERROR, GENERATION_NOTICE = range(0x01, 0x05)
OPEN_EPOCH, SUBMIT_COMMAND, EPOCH_OPENED, ACKNOWLEDGEMENT, REFUSAL, EPOCH_ENDED = range(0x10, 0x16)
SESSION_ERROR, SESSION_GENERATION, JOIN_EPOCH, SUBMIT_EXPIRING_COMMAND = range(0x16, 0x1A)
SUBSCRIBE, SNAPSHOT, FRAME, STREAM_STATUS, REDIRECT = range(0x20, 0x25)
SUBSCRIBE_STANDBY, SET_DELIVERY = 0x27, 0x28
EVERY_TICK, EVEN_TICKS, ODD_TICKS, STANDBY = range(1, 5)
VIEW_RESPONSES = PROBE_ANSWER, GENERATION_NOTICE, SNAPSHOT, FRAME, STREAM_STATUS, REDIRECT
STATE_LIVE, STATE_STALE, STATE_PAUSED = 1, 2, 3

ERROR_NAMES = (
    "none malformed too_large invalid_argument unauthenticated token_expired permission_denied "
    "not_found rate_limited tick_closed no_quorum overloaded unavailable limit_exceeded suspended "
    "protocol_violation unsupported_version corrupt_data io_error timeout conflict "
    "token_revoked outcome_unknown"
).split()
RETRYABLE_ERRORS = {"rate_limited", "no_quorum", "overloaded", "unavailable", "io_error", "timeout"}
TRANSPORT_ERRORS = (OSError, EOFError, asyncio.TimeoutError, websockets.WebSocketException)


async def connect_websocket(url, timeout_s=2, **options):
    # With a bounded queue, the library leaks its reader task if a full connection is aborted.
    options.update(ping_interval=None, compression=None, max_size=None, max_queue=None)
    return await websockets.connect(url, open_timeout=timeout_s, close_timeout=0.1, **options)


def encode_probe(probe_id):
    return bytes([PROBE]) + encode_varint(probe_id)


def encode_open_epoch(session_id, epoch, first_unresolved_sequence, token, opened_tick=0):
    fields = b"".join(map(encode_varint, (epoch, first_unresolved_sequence, opened_tick)))
    return struct.pack("<BBQ", OPEN_EPOCH, VERSION, session_id) + fields + token.encode()


def encode_submit_command(sequence, target_tick, payload, expiry_tick=0):
    fields = (sequence, target_tick, expiry_tick, 0) if expiry_tick else (sequence, target_tick)
    message_type = SUBMIT_EXPIRING_COMMAND if expiry_tick else SUBMIT_COMMAND
    return bytes([message_type]) + b"".join(map(encode_varint, fields)) + payload


def encode_subscribe(next_tick, view_hash, token, generation=0, message_type=SUBSCRIBE):
    position = encode_varint(next_tick)
    if next_tick:
        position += struct.pack("<Q", view_hash) + encode_varint(generation)
    return bytes([message_type, VERSION]) + position + token.encode()


def encode_set_delivery(mode, tick, view_hash, generation):
    position = encode_varint(tick) + struct.pack("<Q", view_hash) + encode_varint(generation)
    return bytes([SET_DELIVERY, mode]) + position
