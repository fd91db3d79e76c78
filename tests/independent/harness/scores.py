"""A referee who corrects a team's score and reads the results, with one attempt per request."""

import asyncio
import itertools
import time

from client import payloads
from record import ScoreReading

MATCH_SCENE = {"match": {"countdown_s": 0, "teams": [{"name": "Red", "color": "#ff0000"}]}}


async def start_match(workload):
    arena_id = await workload.create_arena("match", MATCH_SCENE)
    viewer = await workload.join_viewer(arena_id, "spectator")
    workload.start_viewer(viewer.watch_arena())
    body = {"action": "start_round"}
    while await workload.send_action(arena_id, bytes([payloads.START_ROUND]), body) == 503:
        del workload.record.teacher_actions[-1]
    workload.start_sender(run_referee(workload, arena_id))


async def run_referee(workload, arena_id):
    """The amounts make each correction's payload unique."""
    for amount in itertools.count(1):
        await asyncio.sleep(0.5)
        body = {"action": "adjust_score", "team": "Red", "amount": amount}
        await workload.send_action(arena_id, payloads.encode_adjust_team_score(amount), body)
        sent_at = time.monotonic()
        status, results = await workload.send_once("GET", f"/v1/arenas/{arena_id}/results")
        workload.record.event_counts[f"results {status}"] += 1
        if status == 200:
            score = results["rounds"][0]["teams"][0]["score"]
            workload.record.scores.append(ScoreReading(arena_id, results["tick"], score, sent_at))
