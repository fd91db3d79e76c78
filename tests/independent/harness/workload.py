"""The clients that follow the protocol and the limits."""

import asyncio
import contextlib
import itertools
import json
import random as random_module
import secrets
import time

from client import payloads
from client.command_session import CommandSession
from client.http_api import send_request
from client.second_path import StandbyViewer, TwoPathSession
from client.viewer import Viewer
from record import TeacherAction

# Sleeping between commands keeps every sender at or below 30 per second, resends included.
COMMAND_INTERVAL_S = 1 / 30
SCENE_BODY_COUNT = 60


async def cancel_tasks(tasks):
    """Repeats the cancellation, which `asyncio.wait_for` in the WebSocket library can lose."""
    while tasks := [task for task in tasks if task.cancel()]:
        await asyncio.wait(tasks, timeout=0.1)


def generate_bouncing_scene(random):
    """Bodies that never rest: large frames, frequent checkpoints, and every shape."""
    shapes = {"radius": 0.15}, {"size": [0.3, 0.2]}, {"vertices": [[0, 0], [0.3, 0], [0, 0.3]]}
    bodies = [
        {
            "position": [index % 12 * 0.6 - 3.3, index // 12 * 0.6 - 3.3],
            "velocity": [random.uniform(-8, 8), random.uniform(-8, 8)],
            "angular_velocity": random.uniform(-20, 20),
            "restitution": 1,
            "friction": 0,
            **shapes[index % 3],
        }
        for index in range(120)
    ]
    bodies.append(
        {"type": "kinematic", "size": [4, 0.2], "position": [0, 5], "angular_velocity": 3}
    )
    return {"kind": "empty", "bodies": bodies, "linear_damping": 0, "angular_damping": 0}


class Workload:
    def __init__(self, cluster, record, task_group, seed):
        self.cluster, self.api = cluster, cluster.api
        self.record, self.task_group = record, task_group
        self.random = random_module.Random(seed)
        self.arena_ids, self.sessions, self.sender_tasks, self.viewer_tasks = [], [], [], []
        self.bouncing_arena_id = self.managed_arena_id = self.match_arena_id = None
        # Distinguishes this run's arenas in a cluster that has others.
        self.name_prefix = f"temporary-{secrets.token_hex(4)}"
        # The clients that must make progress whenever the cluster can.
        self.steady_sessions, self.steady_viewers = [], []
        self.standby_viewers = []

    async def create_arena(self, name, scene):
        self.arena_ids.append(await self.api.create_arena(name, scene))
        return self.arena_ids[-1]

    async def send_once(self, method, path, body=None, url=None, permitted_errors=()):
        """Sends an admin's request to `url` or any gateway. Returns the status and the body."""
        url = url or self.random.choice(self.api.gateway_urls)
        status, content = await send_request(url, method, path, self.api.admin_token, body)
        if status and status >= 400 and status not in (429, 503, 504, *permitted_errors):
            subject = f"{method} {path}: {content!r}"
            self.record.add_expectation("api", subject, "success or a retryable error", status)
        return status, json.loads(content or "{}")

    async def send_action(self, arena_id, payload, body, permitted_errors=()):
        """Sends a teacher's action once, and returns the status."""
        actions = self.record.teacher_actions
        index, sent_at = len(actions), time.monotonic()
        actions.append(TeacherAction(arena_id, payload, None, None))
        path = f"/v1/arenas/{arena_id}/actions"
        status, response = await self.send_once("POST", path, body, None, permitted_errors)
        position = (response["tick"], response["index"]) if status in (200, 202) else None
        actions[index] = TeacherAction(
            arena_id, payload, status, position, time.monotonic(), sent_at
        )
        return status

    async def request_arena(self, name, path, body):
        """Creates, forks or imports an arena once. Returns the response if it succeeded."""
        status, response = await self.send_once("POST", path, body)
        if status in (201, 429, 503):
            self.record.expected_arenas[name] = status == 201
        return response if status == 201 else None

    def create_session(self, identity, session_class=CommandSession):
        self.sessions.append(session_class(self.record, self.task_group, identity, self.random))
        return self.sessions[-1]

    async def join_student(self, arena_id):
        return self.create_session(await self.api.join_arena(arena_id, "student"))

    async def join_viewer(self, arena_id, role, router_index=0):
        identity = await self.api.join_arena(arena_id, role)
        return Viewer(self.record, f"{role}-{identity['subject']}", identity, router_index)

    def start_sender(self, coroutine):
        self.sender_tasks.append(self.task_group.create_task(coroutine))
        return self.sender_tasks[-1]

    def start_viewer(self, coroutine):
        self.viewer_tasks.append(self.task_group.create_task(coroutine))
        return self.viewer_tasks[-1]

    async def start_class(self, arena_id, student_count):
        for router_index, role in enumerate(("student", "spectator")):
            viewer = await self.join_viewer(arena_id, role, router_index)
            self.steady_viewers.append(viewer)
            self.start_viewer(viewer.watch_arena())
        for student_index in range(student_count):
            session = await self.join_student(arena_id)
            if student_index % 2:
                session.use_routers()
            self.steady_sessions.append(session)
            self.start_sender(self.run_student(session, viewer))
        await self.start_two_path_student(arena_id)

    async def start_two_path_student(self, arena_id):
        viewer = await self.join_viewer(arena_id, "student", self.random.randrange(2))
        standby = StandbyViewer(viewer, self.random)
        session = self.create_session(viewer.identity, TwoPathSession)
        self.steady_viewers.append(viewer)
        self.standby_viewers.append(standby)
        self.steady_sessions.append(session)
        self.start_viewer(viewer.watch_arena())
        self.start_viewer(standby.watch_arena())
        self.start_sender(self.run_student(session, viewer))
        self.start_sender(session.maintain_second_path())

    def generate_force(self, body_id=payloads.OWN_ROVER):
        x, y = self.random.uniform(-80, 80), self.random.uniform(-80, 80)
        return payloads.encode_force(body_id, x, y, self.random.randint(1, 20))

    def generate_payload(self, viewer):
        uniform, draw = self.random.uniform, self.random.random()
        recent_body_id = max(1, viewer.newest_result_value - self.random.randrange(30))
        if draw < 0.01:
            return payloads.encode_spawn_circle(uniform(0.1, 0.3), uniform(-4, 4), uniform(-4, 4))
        if draw < 0.10:
            return payloads.encode_remove_body(recent_body_id)
        if draw < 0.11:
            return payloads.encode_spring(payloads.OWN_ROVER, recent_body_id)
        if draw < 0.13:
            return self.generate_force(self.random.randint(1, SCENE_BODY_COUNT))
        if draw < 0.55:
            return payloads.encode_drive(uniform(-1, 4), uniform(-1, 4), 10)
        return self.generate_force()

    async def run_student(self, session, viewer):
        for command_index in itertools.count():
            await asyncio.sleep(COMMAND_INTERVAL_S)
            if not session.is_usable():
                await session.open_epoch()
            if session.unsaved:
                await session.submit_command(session.unsaved.pop().payload)
            elif command_index == 0:
                await session.submit_command(payloads.encode_claim_rover())
            elif self.random.random() < 0.15:
                # newest_tick has committed, so a new leader also accepts these distances.
                target_tick = session.newest_tick + self.random.choice((1, 2, 3, 5, 30, 120))
                payload = self.generate_payload(viewer)
                await session.submit_command(payload, target_tick, ["tick_closed"])
            else:
                await session.submit_command(self.generate_payload(viewer))

    async def run_intermittent_viewer(self, arena_id):
        """Resumes after absences within and beyond the router's ring, or with a wrong hash."""
        viewer = await self.join_viewer(arena_id, "spectator")
        for absence_s in itertools.cycle((0, 0.2, 0, 2, 0.5, 7)):
            with contextlib.suppress(asyncio.TimeoutError):
                async with asyncio.timeout(1):
                    await viewer.watch_router(has_wrong_hash=absence_s == 2)
            await asyncio.sleep(absence_s)

    async def leave_commands_pending(self, arena_id):
        """Disconnects without reading outcomes. They are resolved at the end of the run."""
        session = await self.join_student(arena_id)
        await session.open_epoch()
        session.connection.websocket.transport.pause_reading()
        # Exceeds the 32 outcomes that a session's replicated state holds.
        for _ in range(45):
            await session.submit_command(self.generate_force())
            await asyncio.sleep(COMMAND_INTERVAL_S)
        session.abandon_connection(linger_s=0)
        return session

    async def run_administrator(self):
        """Creates and deletes arenas, and notes what each response implies."""
        expected_arenas = self.record.expected_arenas
        for index in itertools.count():
            await asyncio.sleep(1)
            name = f"{self.name_prefix}-{index}"
            arena = await self.request_arena(name, "/v1/arenas", {"name": name, "scene": {}})
            if arena and index % 2:
                await asyncio.sleep(1)
                del expected_arenas[name]
                status, _ = await self.send_once("DELETE", f"/v1/arenas/{arena['id']}")
                if status in (204, 503):
                    expected_arenas[name] = status == 503
