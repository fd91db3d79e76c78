"""Restores into empty sequencers, while all other nodes and the clients keep running."""

import asyncio
import time

from checks import commands
from harness import disks
from harness.rollback import RollbackScenario
from harness.stale_tokens import LostTokens


class LiveRestoreScenario(RollbackScenario):
    selected_checks = (*RollbackScenario.selected_checks, commands.check_refused_never_applied)

    async def restore_backup(self, directory, backup_started_at):
        cluster, workload = self.cluster, self.workload
        lost_tokens = LostTokens(self.stale_tokens, workload.arena_ids[0])
        await lost_tokens.create_tokens()
        # The running gateways and routers must return this revocation to the new controller.
        await self.revoke_token("subject")
        # The restart raises every term above those of a new cluster.
        cluster.kill_nodes(cluster.sequencers)
        await self.recover_cluster()
        await asyncio.sleep(workload.random.uniform(0, 2))

        # These subscribe as new viewers. Every client that resumes must be told to retry.
        sessions = [s for s in workload.steady_sessions if s.url in s.identity["router_urls"]]
        for session in sessions:
            session.may_lack_arena = True
        cluster.kill_nodes(cluster.sequencers)
        for node_id in cluster.sequencers:
            disks.wipe_disk(cluster, node_id, workload.random)
        with self.observer.record_quorum_loss():
            cluster.heal_faults()
            await self.observer.wait_for_repair()
            await asyncio.sleep(workload.random.uniform(0, 1))
        restore_started_at = time.monotonic()
        await self.complete_command("restore", directory)
        await self.recover_cluster()
        self.discard_events(backup_started_at, restore_started_at)
        await lost_tokens.reuse_ids()
        await self.finish_round()
        for session in sessions:
            session.may_lack_arena = False

    async def inject_faults(self):
        for index in range(2 * self.options.rounds):
            directory = self.cluster.directory / f"backup-{index}"
            backup_started_at = await self.complete_command("backup", directory)
            # A second restore of one backup must repeat neither the generation nor the ids.
            for attempt in range(1 + index % 2):
                self.observer.fault_name = f"restore {directory.name} attempt={attempt}"
                await self.restore_backup(directory, backup_started_at)
