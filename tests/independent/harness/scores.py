"""A match with students, spectators who join late, and a referee who sends each request once."""

import asyncio
import contextlib
import csv
import itertools
import tempfile
import time

from client import payloads
from client.history import export_history
from client.viewer import Viewer
from record import ScoreReading

STUDENT_COUNT = 4
DRIVE_INTERVAL_S = 0.25
# Far longer than the time after an election in which nobody counts as absent.
ABSENCE_TIMEOUT_S = 90
# The world declines an action that does not fit the round's phase.
DECLINED_STATUS = 409
WALLS = [
    {"type": "static", "size": size, "position": position}
    for offset in (-4.5, 4.5)
    for size, position in (([1, 10], [offset, 0]), ([10, 1], [0, offset]))
]
BALLS = [
    {
        "radius": 0.2,
        "tags": ["ball"],
        "position": [3, index - 1.5],
        "velocity": [-3 - index, 1.3 * index - 2],
        "restitution": 1,
        "friction": 0,
    }
    for index in range(4)
]


def make_rule(when, *actions, **fields):
    return {"when": when, "actions": list(actions), **fields}


def make_addition(value, **fields):
    return {"type": "add", "value": value, **fields}


# No body reaches a zone during the countdown.
MATCH_SCENE = {
    "bodies": WALLS + BALLS,
    "rover_starts": [{"position": [-1.7, 1.2 * index - 1.8]} for index in range(STUDENT_COUNT)],
    "match": {
        "countdown_s": 0.25,
        "duration_s": 6,
        "counters": ["score", "periods"],
        "teams": [{"name": "Red", "color": "#ff0000"}, {"name": "Blue", "color": "#0000ff"}],
        "zones": [
            {"name": "disc", "radius": 1.25, "position": [0, 0]},
            {"name": "strip", "size": [1.5, 8], "position": [-0.5, 0]},
        ],
        "rules": [
            make_rule("enter", make_addition(1, team="Red"), body="ball", zone="disc"),
            make_rule("leave", make_addition(2, team="Blue"), body="ball", zone="strip"),
            make_rule("enter", make_addition(3), body="rover", zone="strip"),
            make_rule("leave", make_addition(-1), body="rover", zone="disc", team="Blue"),
            make_rule(
                "stay", make_addition(1, counter="periods"), body="rover", zone="strip", time_s=0.25
            ),
            make_rule(
                "player_counter", make_addition(10), {"type": "finish"}, counter="periods", value=6
            ),
            make_rule("team_counter", make_addition(100), counter="periods", value=4),
            make_rule("clock", make_addition(1000, team="Red"), time_s=2),
        ],
    },
}


async def start_match(workload):
    arena_id = workload.match_arena_id = await workload.create_arena("match", MATCH_SCENE)
    viewer = await workload.join_viewer(arena_id, "spectator")
    workload.start_viewer(viewer.watch_arena())
    sessions = [await workload.join_student(arena_id) for _ in range(STUDENT_COUNT)]
    for session in sessions:
        while not session.newest_saved_sent_at:
            await session.open_epoch()
            await session.submit_command(payloads.encode_claim_rover())
            await session.resolve_commands()
        workload.start_sender(drive_rover(workload, session))
    await start_round_after_departure(workload)
    workload.start_sender(run_referee(workload, sessions[0].participant_id))
    workload.start_viewer(join_repeatedly(workload, viewer.identity))


async def start_round_after_departure(workload):
    """Starts rounds until one lists a student who has left, if the engine version has absences."""
    arena_id, deadline = workload.match_arena_id, time.monotonic() + ABSENCE_TIMEOUT_S
    session = await workload.join_student(arena_id)
    await session.open_epoch()
    session.abandon_connection(linger_s=0)
    has_absences = (await workload.api.get_arena(arena_id))["engine_version"] >= 5
    workload.record.departed_participant_id = session.participant_id if has_absences else None
    while True:
        while await send_round_action(workload, payloads.START_ROUND, "start_round") != 200:
            await asyncio.sleep(0.1)
        log = (await export_history(workload.api, arena_id)).commands
        is_listed = any(c.lists_absence(session.participant_id) for t in log for c in log[t])
        if is_listed or not has_absences or time.monotonic() > deadline:
            return


async def drive_rover(workload, session):
    uniform = workload.random.uniform
    while True:
        await asyncio.sleep(DRIVE_INTERVAL_S)
        if not session.is_usable():
            await session.open_epoch()
        speed, turn = uniform(-2, 4), uniform(-1, 1)
        await session.submit_command(payloads.encode_drive(speed - turn, speed + turn, 30))


async def join_repeatedly(workload, identity):
    for index in itertools.count():
        await asyncio.sleep(1)
        viewer = Viewer(workload.record, f"late-joiner-{index}", identity, index)
        with contextlib.suppress(asyncio.TimeoutError):
            async with asyncio.timeout(0.2):
                await viewer.watch_router()


async def send_round_action(workload, command_type, action):
    arena_id, body = workload.match_arena_id, {"action": action}
    return await workload.send_action(arena_id, bytes([command_type]), body, [DECLINED_STATUS])


async def correct_score(workload, index, participant_id):
    """`index` makes the payload unique. Every third correction is of the first round."""
    amount, round_number = index * (-1) ** (index // 2), int(index % 3 == 0)
    body = {"action": "adjust_score", "amount": amount} | ({"round": 1} if round_number else {})
    body |= {"participant_id": participant_id} if index % 2 else {"team": "Blue"}
    target = (participant_id, 0) if index % 2 else (0, 2)
    payload = payloads.encode_adjust_score(round_number, *target, amount)
    await workload.send_action(workload.match_arena_id, payload, body, [DECLINED_STATUS])


async def read_results(workload, tick=None):
    """Returns the latest round's phase, or None without an answer or a round."""
    arena_id, record = workload.match_arena_id, workload.record
    sent_at, query = (0, f"?tick={tick}") if tick else (time.monotonic(), "")
    status, results = await workload.send_once("GET", f"/v1/arenas/{arena_id}/results{query}")
    record.event_counts[f"results {status}"] += 1
    if status != 200:
        return None
    record.scores.append(
        ScoreReading(arena_id, tick or results["tick"], results["rounds"], sent_at)
    )
    record.event_counts["results of a third round"] += len(results["rounds"]) >= 3
    return results["rounds"][-1]["phase"] if results["rounds"] else None


async def run_referee(workload, participant_id):
    for index in itertools.count(1):
        await asyncio.sleep(0.5)
        await correct_score(workload, index, participant_id)
        if await read_results(workload) == "finished":
            await send_round_action(workload, payloads.START_ROUND, "start_round")
        elif index % 20 == 5:
            await send_round_action(workload, payloads.END_ROUND, "end_round")
        elif index % 4 == 0 and (scores := workload.record.scores):
            await read_results(workload, workload.random.randint(scores[0].tick, scores[-1].tick))


async def export_match(workload):
    """Records the results of the replay, and the exact positions, which the stepper decides."""
    arena_id, record = workload.match_arena_id, workload.record
    exit_code, replay = record.replays[arena_id]
    if not exit_code:
        results = replay["results"]
        record.scores.append(ScoreReading(arena_id, results["tick"], results["rounds"], 0))
    with tempfile.TemporaryDirectory() as directory:
        path = f"{directory}/match.csv"
        exit_code, output = await workload.cluster.run_admin_command(
            "experiment", "csv", arena_id, path
        )
        record.add_expectation("api", f"CSV of the match: {output}", 0, exit_code)
        with open(path, encoding="utf-8-sig") as file:
            for row in csv.DictReader(file):
                body = int(row["body_id"]), int(row["owner_id"])
                position = float(row["x_m"]), float(row["y_m"])
                record.match_positions.setdefault(int(row["tick"]), []).append(body + position)
