"""The procedure "Lost majority" of docs/operations.md, with a survivor that lags."""

import asyncio
import time

from harness import disks
from harness.rollback import RollbackScenario
from harness.stale_tokens import LostTokens

SURVIVOR_LAGS_S = 0.07, 1


class ForcedRecoveryScenario(RollbackScenario):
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

    async def inject_faults(self):
        for lag_s in SURVIVOR_LAGS_S * self.options.rounds:
            self.observer.fault_name = f"force_recovery lag_s={lag_s}"
            await self.force_recovery(lag_s)
            await self.finish_round()
        self.observer.fault_name = "force_recovery with lost tokens"
        lost_tokens = LostTokens(self.stale_tokens, self.workload.arena_ids[0])
        await self.force_recovery(0, lost_tokens)
        await lost_tokens.reuse_ids()
        await self.finish_round()
