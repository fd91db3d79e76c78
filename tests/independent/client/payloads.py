"""The command payloads of docs/commands.md."""

import struct

CLAIM_ROVER, FORCE, DRIVE, SPAWN, JOINT, REMOVE_BODY = range(1, 7)
SET_PAUSED, REMOVE_PARTICIPANT, SET_PERMISSIONS = 16, 20, 21
START_ROUND, END_ROUND, ADJUST_SCORE = 23, 24, 25
UPGRADE_ENGINE = 255
OWN_ROVER = 0


def split_absences(payload):
    """Returns the payload as it was sent, and the ranges of ids that a start_round lists."""
    if payload[:1] != bytes([START_ROUND]):
        return payload, ()
    teacher_count = payload[1] if payload[1:] else 0
    pairs = struct.iter_unpack("<HH", payload[2 + 2 * teacher_count :])
    return payload[:1], tuple(range(first + 1, last + 2) for first, last in pairs)


def to_fixed(value):
    return round(value * 2**20)


def encode_claim_rover():
    return bytes([CLAIM_ROVER])


def encode_force(body_id, x, y, duration_ticks):
    return struct.pack(
        "<BI3iB", FORCE, body_id, int(x * 2**16), int(y * 2**16), 0, duration_ticks
    )


def encode_drive(left_speed, right_speed, duration_ticks):
    speeds = to_fixed(left_speed), to_fixed(right_speed)
    return struct.pack("<BI2iB", DRIVE, OWN_ROVER, *speeds, duration_ticks)


def encode_spawn_circle(radius, x, y):
    pose = to_fixed(x), to_fixed(y), 0
    material = to_fixed(5), to_fixed(0.4), 0
    return struct.pack("<3Bi2iI6i", SPAWN, 2, 0, to_fixed(radius), *pose, 0, 0, 0, *material)


def decode_spawn_radius(payload):
    return struct.unpack_from("<i", payload, 3)[0]


def encode_spring(body_a, body_b):
    spring = 0, to_fixed(1), to_fixed(0.5)
    unused = [0] * 6
    return struct.pack("<2B2I7iIB4i", JOINT, 1, body_a, body_b, 0, 0, 0, 0, *spring, *unused)


def encode_remove_body(body_id):
    return struct.pack("<BI", REMOVE_BODY, body_id)


def encode_set_permissions(
    can_move_unowned, can_move_others, can_remove_others, body_quota, joint_quota
):
    flags = can_move_unowned, can_move_others, can_remove_others
    return struct.pack("<4B2H", SET_PERMISSIONS, *flags, body_quota, joint_quota)


def encode_remove_participant(participant_id, is_blocked):
    return struct.pack("<BIB", REMOVE_PARTICIPANT, participant_id, is_blocked)


def encode_set_paused(is_paused):
    return bytes([SET_PAUSED, is_paused])


def encode_adjust_score(round_number, participant_id, team_number, amount):
    """Corrects the first counter."""
    return struct.pack(
        "<B2I2Bi", ADJUST_SCORE, round_number, participant_id, team_number, 0, amount
    )


def decode_adjust_score(payload):
    """Returns the round, participant id, team, counter index and amount."""
    return struct.unpack("<2I2Bi", payload[1:])
