"""The procedure "Lost majority" of docs/operations.md, with a survivor that lags."""

import asyncio
import time

from checks import cluster as cluster_checks, commands, timeline, views
from harness import disks
from harness.scenario import FaultScenario
from harness.stale_tokens import LostTokens
from harness.workload import SCENE_BODY_COUNT

ARENA_COUNT = 4
SURVIVOR_LAGS_S = 0.07, 1


class ForcedRecoveryScenario(FaultScenario):
    """Only students and viewers run, because any other request may be lost without a trace."""

    slow_events = ()
    selected_checks = (
        commands.check_saved_at_acknowledged_position,
        commands.check_logged_once,
        commands.check_logged_as_sent,
        commands.check_scheduled_at_target_tick,
        views.check_tick_order,
        views.check_viewers_agree,
        views.check_viewed_hash_is_logged,
        views.check_frames_count_logged_commands,
        timeline.check_no_commit_without_quorum,
        cluster_checks.check_history_has_no_gap,
        cluster_checks.check_replay_matches,
        cluster_checks.check_progress,
        cluster_checks.check_pause_is_reported,
        cluster_checks.check_documented_errors,
        cluster_checks.check_no_node_crashes,
    )

    def discard_events(self, started_at, ended_at):
        """Removes the acknowledgements and deliveries that a forced recovery may have abandoned."""
        record = self.record
        record.add_expectation("api", "tick order", [], list(views.check_tick_order(record)))

        def is_revocable(event):
            return started_at <= event.received_at <= ended_at

        # Until its router learns of the new generation, a resume repeats the viewer's stale tick.
        hashes = {d.state_hash for d in record.deliveries if is_revocable(d)}

        # The new generation's first snapshot can be of a surviving tick. Frames then continue it.
        continued_ids, previous_deliveries = set(), {}
        for delivery in record.deliveries:
            if not delivery.snapshot_reason:
                continued_ids.add(id(previous_deliveries.get(delivery.viewer)))
            previous_deliveries[delivery.viewer] = delivery

        def is_stale_repeat(delivery):
            if id(delivery) in continued_ids:
                return False
            is_stale = (delivery.local_closed_at or 0) < ended_at
            return delivery.snapshot_reason and is_stale and delivery.state_hash in hashes

        record.outcomes[:] = [o for o in record.outcomes if not is_revocable(o)]
        record.deliveries[:] = [
            d for d in record.deliveries if not is_revocable(d) and not is_stale_repeat(d)
        ]

    async def force_recovery(self, lag_s, lost_tokens=None):
        cluster, observer = self.cluster, self.observer
        leader_id = (await cluster.api.get_arena(self.workload.arena_ids[0]))["leader_node_id"]
        followers = [id for id in cluster.sequencers if id != leader_id]
        survivor_id, follower_id = self.workload.random.sample(followers, 2)
        lost_ids = [leader_id, follower_id]

        # Progress without the other follower proves that the survivor has all earlier entries.
        cluster.partition_nodes([follower_id])
        replicated_at = time.monotonic()
        await observer.wait_for_progress()
        await self.recover_cluster()
        cluster.delay_links(lost_ids, [survivor_id], None)
        await asyncio.sleep(lag_s)
        if lost_tokens:
            await lost_tokens.create_tokens()
        cluster.kill_nodes(lost_ids)
        cluster.call_relay("discard_held_bytes")

        async def find_refusal():
            arguments = "force-recovery", "--accept-data-loss"
            exit_code, output = await cluster.run_log_command(survivor_id, *arguments)
            return output if exit_code else None

        async with observer.expect_pause():
            await observer.wait_until_resolved("progress", "forced recovery", find_refusal)
        for node_id in lost_ids:
            disks.wipe_disk(cluster, node_id, self.workload.random)
        forced_at = time.monotonic()
        await self.recover_cluster()
        self.discard_events(replicated_at, forced_at)
        self.record.add_expectation("api", "fences", set(), await observer.get_fences())

    async def run_phases(self):
        self.cluster.heal_faults()
        await self.observer.wait_for_repair()
        for index in range(ARENA_COUNT):
            scene = {"kind": "field", "bodies": SCENE_BODY_COUNT, "seed": index}
            arena_id = await self.workload.create_arena(f"class-{index}", scene)
            await self.workload.start_class(arena_id, student_count=3)
        await self.observer.wait_for_progress()
        for lag_s in SURVIVOR_LAGS_S * self.options.rounds:
            self.observer.fault_name = f"force_recovery lag_s={lag_s}"
            await self.force_recovery(lag_s)
            await asyncio.sleep(1)
            self.print_progress(self.observer.fault_name)
        self.observer.fault_name = "force_recovery with lost tokens"
        lost_tokens = LostTokens(self.observer, self.workload.arena_ids[0])
        await self.force_recovery(0, lost_tokens)
        await lost_tokens.try_tokens()
        await self.stop_load()
        await self.export_histories()
