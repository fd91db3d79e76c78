"""Waits for the states that the docs promise to reach, and records whether they were reached."""

import asyncio
import contextlib
import time

from client import messages
from record import QuorumLoss

# The promises set no time limit for progress. This one only ends a run that hangs.
HANG_TIMEOUT_S = 60


class HangError(Exception):
    """A promised state was not reached."""


class Observer:
    def __init__(self, workload):
        self.workload, self.record = workload, workload.record
        self.fault_name = "start"

    async def wait_until_resolved(self, group, subject, find_problem, timeout_s=HANG_TIMEOUT_S):
        """Polls the coroutine function `find_problem` until it returns a false value."""
        deadline = time.monotonic() + timeout_s
        while (problem := await find_problem()) and time.monotonic() < deadline:
            await asyncio.sleep(0.05)
        subject = f"{subject} in fault={self.fault_name}"
        self.record.add_expectation(group, subject, None, problem or None)
        if problem:
            raise HangError(f"no {subject}: {problem}")

    async def wait_for_repair(self):
        find_problem = self.workload.cluster.find_repair_problem
        await self.wait_until_resolved("progress", "repair", find_problem)

    async def wait_for_progress(self):
        """Waits until each student has saved a new command and each viewer has been live."""
        started_at = time.monotonic()

        async def find_stuck_clients():
            sessions, viewers = self.workload.steady_sessions, self.workload.steady_viewers
            stuck = [s.session_id for s in sessions if s.newest_saved_sent_at < started_at]
            return stuck + [
                (viewer.name, viewer.state)
                for viewer in viewers
                if viewer.live_at < started_at or (viewer.newest.local_closed_at or 0) < started_at
            ]

        await self.wait_until_resolved("progress", "progress", find_stuck_clients)

    @contextlib.contextmanager
    def record_quorum_loss(self):
        """Declares that no partition has a quorum from entry to exit."""
        started_at = time.monotonic()
        try:
            yield
        finally:
            loss = QuorumLoss(self.fault_name, started_at, time.monotonic())
            self.record.quorum_losses.append(loss)

    @contextlib.asynccontextmanager
    async def expect_pause(self):
        """Records a quorum loss, which lasts until every viewer has been told of it."""
        uninformed = set(self.workload.steady_viewers)

        async def find_uninformed_viewers():
            uninformed.difference_update(
                [v for v in uninformed if v.state == messages.STATE_PAUSED]
            )
            return [(viewer.name, viewer.state) for viewer in uninformed]

        with self.record_quorum_loss():
            yield
            await self.wait_until_resolved("paused", "paused notice", find_uninformed_viewers)

    async def get_fences(self):
        arena_ids = self.workload.arena_ids
        arenas = [await self.workload.api.get_arena(arena_id) for arena_id in arena_ids]
        return {(a["id"], f["replica_id"], f["node_id"]) for a in arenas for f in a["fences"]}

    @contextlib.asynccontextmanager
    async def expect_fence(self, node_id):
        known_fences = await self.get_fences()

        async def find_missing_fence():
            new_fences = await self.get_fences() - known_fences
            return None if any(fence[2] == node_id for fence in new_fences) else [new_fences]

        yield
        await self.wait_until_resolved("fence", f"fence on node_id={node_id}", find_missing_fence)
