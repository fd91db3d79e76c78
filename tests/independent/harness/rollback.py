"""What forced recoveries and restores share: clients stay open while the log loses its end."""

import asyncio

from checks import cluster as cluster_checks, commands, generations, timeline, views
from harness import revocations
from harness.scenario import FaultScenario
from harness.workload import SCENE_BODY_COUNT

ARENA_COUNT = 4


class RollbackScenario(FaultScenario):
    """Only students and viewers run, because any other request may be lost without a trace."""

    slow_events = "resume from standby", "epoch continued on the second path"
    selected_checks = (
        commands.check_saved_at_acknowledged_position,
        commands.check_logged_once,
        commands.check_logged_as_sent,
        commands.check_scheduled_at_target_tick,
        views.check_tick_order,
        views.check_viewers_agree,
        views.check_viewed_hash_is_logged,
        views.check_frames_count_logged_commands,
        generations.check_each_generation_has_one_history,
        timeline.check_no_commit_without_quorum,
        cluster_checks.check_history_has_no_gap,
        cluster_checks.check_replay_matches,
        cluster_checks.check_progress,
        cluster_checks.check_pause_is_reported,
        cluster_checks.check_documented_errors,
        cluster_checks.check_no_node_crashes,
        cluster_checks.check_maintenance_completes,
        cluster_checks.check_revocation_takes_effect,
    )

    async def start_load(self):
        for index in range(ARENA_COUNT):
            scene = {"kind": "field", "bodies": SCENE_BODY_COUNT, "seed": index}
            arena_id = await self.workload.create_arena(f"class-{index}", scene)
            await self.workload.start_class(arena_id, student_count=3)
        await self.observer.wait_for_progress()

        async def find_unused_standbys():
            return [viewer.name for viewer in self.workload.standby_viewers if not viewer.newest]

        await self.observer.wait_until_resolved("progress", "standby ticks", find_unused_standbys)

    async def revoke_token(self, kind):
        revocation = None
        while not (revocation and revocation.is_confirmed):
            arena_id = self.workload.arena_ids[0]
            link_id, session = await revocations.join_with_link(self.workload, arena_id)
            revocation = await revocations.revoke_student(self.workload, kind, link_id, session)

    def discard_events(self, started_at, ended_at):
        """Sets aside the acknowledgements and deliveries that the rollback may have abandoned.

        All before `started_at` has survived, and the new generation began after `ended_at`.
        """
        record = self.record
        record.add_expectation("api", "tick order", [], list(views.check_tick_order(record)))

        def is_revocable(event):
            return started_at <= event.received_at <= ended_at

        old_generations = {
            (d.arena_id, d.generation) for d in record.deliveries if d.received_at <= ended_at
        }

        def is_abandoned(delivery):
            is_stale = (delivery.local_closed_at or 0) < ended_at
            if delivery.received_at < started_at:
                return False
            return is_stale and (delivery.arena_id, delivery.generation) in old_generations

        record.discarded_outcomes += filter(is_revocable, record.outcomes)
        record.discarded_deliveries += filter(is_abandoned, record.deliveries)
        record.outcomes[:] = [o for o in record.outcomes if not is_revocable(o)]
        record.deliveries[:] = [d for d in record.deliveries if not is_abandoned(d)]

    async def finish_round(self):
        self.record.add_expectation("api", "fences", set(), await self.observer.get_fences())
        await self.stale_tokens.try_tokens()
        await asyncio.sleep(1)
        self.print_progress(self.observer.fault_name)

    async def run_phases(self):
        self.cluster.heal_faults()
        await self.observer.wait_for_repair()
        await self.start_load()
        for kind in "participant", "link", "subject":
            await self.revoke_token(kind)
        await self.stale_tokens.try_tokens()
        await self.inject_faults()
        await self.stop_load()
        await self.export_histories()
