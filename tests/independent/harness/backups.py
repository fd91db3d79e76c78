"""A run with the operator's procedures and continual backups, which ends with a restore."""

import asyncio
import subprocess
import time

from client.history import export_history
from harness import disks, experiments, revocations
from harness.maintenance import MaintenanceFaults
from harness.scenario import FaultScenario
from harness.stale_tokens import LostTokens
from record import Restore

TARGET_TICK_DISTANCE_MAX = 120


class MaintenanceScenario(FaultScenario):
    faults_class = MaintenanceFaults
    required_events = "archived arena woken", "redirect to a router"

    async def run_backups(self):
        """Backups into one directory overlap every fault, and some are killed midway."""
        duration_s, counts = 1, self.record.event_counts
        while not self.is_last_backup_due:
            await asyncio.sleep(0.2)
            timeout_s = self.workload.random.choice(
                (600, self.workload.random.uniform(0, duration_s))
            )
            started_at = time.monotonic()
            try:
                arguments = "backup", self.backup_directory
                exit_code, _ = await self.cluster.run_admin_command(*arguments, timeout_s=timeout_s)
                duration_s = time.monotonic() - started_at
                counts["failed backup" if exit_code else "backup"] += 1
            except subprocess.TimeoutExpired:
                counts["killed backup"] += 1

    def get_expected_entries(self):
        entries = self.record.expected_arenas | self.record.expected_experiments
        return {
            (entry, must_exist) for entry, must_exist in entries.items() if must_exist is not None
        }

    async def inject_faults(self):
        self.backup_directory, self.is_last_backup_due = self.cluster.directory / "backup", False
        if not self.options.faults:
            self.record.required_events += self.required_events
        backups = self.workload.task_group.create_task(self.run_backups())
        await super().inject_faults()
        self.is_last_backup_due = True
        await backups
        self.entries_before_backup = self.get_expected_entries()
        self.backup_started_at = await self.complete_command("backup", self.backup_directory)

    async def restore_backup(self):
        """Kills every node during the first two attempts."""
        cluster, random = self.cluster, self.workload.random
        cluster.kill_nodes(cluster.node_ids)
        for node_id in cluster.sequencers:
            disks.wipe_disk(cluster, node_id, random)
        for _ in range(2):
            cluster.heal_faults()
            await self.observer.wait_for_repair()
            attempt = asyncio.create_task(
                cluster.run_admin_command("restore", self.backup_directory)
            )
            await asyncio.sleep(random.uniform(0.1, 0.6))
            cluster.kill_nodes(cluster.node_ids)
            self.record.event_counts["interrupted restore"] += bool((await attempt)[0])
        cluster.heal_faults()
        await self.observer.wait_for_repair()
        await self.complete_command("restore", self.backup_directory)

    async def run_phases(self):
        await super().run_phases()
        self.observer.fault_name = "restore"
        lost_tokens = LostTokens(self.stale_tokens, self.workload.arena_ids[1])
        await lost_tokens.create_tokens()
        await self.restore_backup()
        cluster, arena_ids = self.cluster, self.workload.arena_ids
        token_states = await revocations.get_token_states(self.observer, self.backup_started_at)
        arena_names = await experiments.export_arenas(self.workload)
        # Simulators continue from the restored checkpoints, past every scheduled command.
        ticks = {id: (await cluster.api.get_arena(id))["tick"] for id in arena_ids}
        await self.wait_for_hashes(
            {id: tick + TARGET_TICK_DISTANCE_MAX for id, tick in ticks.items()}
        )
        self.record.restore = Restore(
            self.backup_started_at,
            dict(self.entries_before_backup & self.get_expected_entries()),
            frozenset(arena_names + await experiments.list_experiments(cluster.api, arena_ids)),
            {id: await export_history(cluster.api, id) for id in arena_ids},
            {id: await cluster.run_admin_command("replay", id) for id in arena_ids},
            frozenset(token for token, is_accepted in token_states.items() if is_accepted),
            await self.program_editor.read_all_versions(),
        )
        await lost_tokens.reuse_ids()
        await self.stale_tokens.try_tokens(self.backup_started_at)
