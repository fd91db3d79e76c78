"""A run whose history moves to an object store that fails, as do the nodes that use it."""

import asyncio
import contextlib
import sys
from pathlib import Path

from harness import disks
from harness.backups import MaintenanceScenario
from harness.cluster import Cluster
from harness.faults import name_calls
from harness.maintenance import ARCHIVAL_TIMEOUT_S, MaintenanceFaults

sys.path.append(str(Path(__file__).resolve().parents[2] / "object_store"))
from store_server import StoreServer  # noqa: E402

# Lets a failure fall between an upload, its verification and its log entry.
STORE_LATENCY_S = 0.1


class StoreCluster(Cluster):
    def __enter__(self):
        self.exit_stack = contextlib.ExitStack()
        self.store = self.exit_stack.enter_context(StoreServer(self.directory))
        return super().__enter__()

    def __exit__(self, *exception):
        with self.exit_stack:
            super().__exit__(*exception)

    def write_configuration(self, node_id):
        super().write_configuration(node_id)
        if node_id in self.sequencers:
            with self.get_configuration_path(node_id).open("a") as file:
                file.write(self.store.format_configuration())

    def heal_faults(self):
        self.store.fault, self.store.latency_s = "", 0
        super().heal_faults()


class StoreFaults(MaintenanceFaults):
    def list_faults(self):
        """No sequencer fails before the first upload, so that arenas are archived by then."""
        calls = [(self.create_dormant_arenas,), (self.interrupt_uploads,)]
        calls += [(self.fail_store, fault) for fault in ("down", "full", "no_bucket")]
        calls += [(self.interrupt_wakes,), (self.damage_each_member, disks.wipe_disk)]
        return name_calls(calls)

    def list_stored_sessions(self):
        list_keys = self.cluster.store.list_keys
        return [s for s in self.dormant_sessions if list_keys(s.identity["arena_id"])]

    async def interrupt_uploads(self):
        """A sequencer dies during requests to the store, and its disk is damaged."""
        cluster, store = self.cluster, self.cluster.store

        async def find_missing_objects():
            return len(self.list_stored_sessions()) < len(self.dormant_sessions)

        async def find_idle_store():
            return store.request_count == request_count and await find_missing_objects()

        wait_until_resolved = self.observer.wait_until_resolved
        while await find_missing_objects():
            request_count, store.latency_s = store.request_count, STORE_LATENCY_S
            await wait_until_resolved("maintenance", "upload", find_idle_store, ARCHIVAL_TIMEOUT_S)
            await self.sleep_randomly(3 * STORE_LATENCY_S)
            node_id = self.random.choice(cluster.sequencers)
            cluster.kill_nodes([node_id])
            self.random.choice(disks.DAMAGE_FUNCTIONS)(cluster, node_id, self.random)
            self.record.event_counts["interrupted upload"] += 1
            cluster.heal_faults()
            await self.observer.wait_for_repair()

    async def fail_store(self, fault):
        """Running arenas survive the restart of all nodes and a wiped member without the store."""
        self.cluster.store.fault = fault
        await self.kill_all_nodes(disks.wipe_disk)
        await self.observer.wait_for_progress()

    async def interrupt_wakes(self):
        """Half of the evicted arenas wake during an outage, and their leader dies as it ends."""
        cluster = self.cluster
        for session in self.dormant_sessions[::2]:
            leader_id = await self.find_partition_leader(session)
            cluster.store.fault, cluster.store.latency_s = "down", STORE_LATENCY_S
            waking = self.observer.workload.task_group.create_task(session.resolve_commands())
            await asyncio.sleep(0.3)
            cluster.store.fault = ""
            await self.sleep_randomly(1)
            cluster.kill_nodes([leader_id])
            cluster.heal_faults()
            await self.observer.wait_for_repair()

            async def find_pending_wake():
                return not waking.done()

            await self.observer.wait_until_resolved("progress", "wake", find_pending_wake)
            self.record.event_counts["archived arena woken"] += 1


class StoreScenario(MaintenanceScenario):
    cluster_class, faults_class = StoreCluster, StoreFaults
    required_events = "archived arena woken", "interrupted upload"
