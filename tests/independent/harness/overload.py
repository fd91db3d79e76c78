"""Slow nodes and surges of arenas, each with a failure while the cluster reacts."""

import asyncio
import contextlib
import math
import re
import signal
import time

from client.http_api import send_request
from harness.cluster import Cluster
from harness.faults import Faults, name_calls
from harness.scenario import FaultScenario
from harness.workload import cancel_tasks

STALL_DURATION_S = 0.025
# An eviction needs healthy peers, which a busy machine does not have. So none is required.
EVICTION_WAIT_S = 8
HEAVY_ARENA_COUNT = 8
HEAVY_SCENE = {"kind": "pile", "bodies": 2000}
SURGE_DURATION_S = 4
METRICS_PORT = 7104


class OverloadCluster(Cluster):
    def write_configuration(self, node_id):
        super().write_configuration(node_id)
        if node_id in self.simulators:
            with self.get_configuration_path(node_id).open("a") as file:
                file.write(
                    f'[metrics]\nlisten_address = "{self.subnet}.{node_id}:{METRICS_PORT}"\n'
                )


class OverloadFaults(Faults):
    def __init__(self, observer, busy_arena_id, seed):
        super().__init__(observer, busy_arena_id, seed)
        self.api, self.record = self.cluster.api, observer.record

    def list_faults(self):
        calls = [(self.slow_node, role) for role in ("leader", "simulator", "router", "gateway")]
        calls += [(self.flap_node, role) for role in ("leader", "simulator")]
        calls += [(self.slow_role, role) for role in ("sequencers", "simulators")]
        self.random.shuffle(calls)
        calls += [(self.surge_arenas, role) for role in ("leader", "simulator")]
        calls += [(self.slow_nodes_in_turn, role) for role in ("simulators", "sequencers")]
        return name_calls(calls)

    def list_roles(self):
        cluster = self.cluster
        return cluster.sequencers, cluster.simulators, cluster.routers, cluster.gateways

    async def fetch_warning_node_ids(self, pattern):
        warnings = (await self.api.fetch_json("GET", "/v1/cluster"))["warnings"]
        return {int(id) for id in re.findall(rf"node_id=(\d+) is {pattern}", str(warnings))}

    def exceeds_third_of_a_role(self, node_ids):
        roles = self.list_roles()
        return any(len(node_ids.intersection(role)) > math.ceil(len(role) / 3) for role in roles)

    async def list_evicted_nodes(self):
        node_ids = await self.fetch_warning_node_ids("evicted")
        is_excessive = self.exceeds_third_of_a_role(node_ids)
        self.record.add_expectation("eviction", f"too many: {node_ids}", False, is_excessive)
        stalling_ids = await self.fetch_warning_node_ids("evicted for reason=(?:stalls|stolen_cpu)")
        simulator_ids = sorted(stalling_ids.intersection(self.cluster.simulators))
        self.record.add_expectation("eviction", "simulators evicted for stalls", [], simulator_ids)
        return node_ids

    async def list_noisy_nodes(self):
        node_ids = await self.fetch_warning_node_ids("noisy")
        is_excessive = self.exceeds_third_of_a_role(node_ids)
        self.record.add_expectation("eviction", f"too many noisy: {node_ids}", False, is_excessive)
        return node_ids

    async def find_missing_mark(self):
        """Reads the metrics, because the warning of an eviction hides that of a mark."""
        for node_id in self.cluster.simulators:
            url = f"http://{self.cluster.subnet}.{node_id}:{METRICS_PORT}"
            _, body = await send_request(url, "GET", "/metrics", "")
            if re.search(rb"^tickarena_noisy(\{.*\})? 1$", body, re.MULTILINE):
                return None
        return "no simulator is noisy"

    async def wait_for_warnings(self, node_ids, is_stalling=True):
        """Waits until `node_ids` are evicted or, if they are stalling simulators, noisy."""
        expects_marks = is_stalling and node_ids[0] in self.cluster.simulators
        deadline = time.monotonic() + EVICTION_WAIT_S
        while time.monotonic() < deadline:
            evicted_ids, noisy_ids = await self.list_evicted_nodes(), await self.list_noisy_nodes()
            if (noisy_ids if expects_marks else evicted_ids).issuperset(node_ids):
                event = "noisy mark" if expects_marks else "eviction"
                self.record.event_counts[f"{event} in {self.observer.fault_name}"] += 1
                return
            await asyncio.sleep(0.1)

    @contextlib.asynccontextmanager
    async def stall_nodes(self, node_ids):
        """Stops the nodes for half of the time, too briefly for a failure detector."""

        async def alternate_signals():
            while True:
                for signal_number in signal.SIGSTOP, signal.SIGCONT:
                    self.cluster.signal_nodes(node_ids, signal_number)
                    await asyncio.sleep(STALL_DURATION_S)

        task = self.observer.workload.task_group.create_task(alternate_signals())
        try:
            yield
        finally:
            await cancel_tasks([task])
            self.cluster.signal_nodes(node_ids, signal.SIGCONT)

    def kill_peer(self, node_id):
        role = next(role for role in self.list_roles() if node_id in role)
        self.cluster.kill_nodes([self.random.choice([id for id in role if id != node_id])])

    async def slow_node(self, role):
        """A peer dies while it takes the work, so the slow node is needed after all."""
        node_ids = self.select_nodes(role)
        async with self.stall_nodes(node_ids):
            await self.wait_for_warnings(node_ids)
            await self.sleep_randomly(0.3)
            self.kill_peer(node_ids[0])
            await self.observer.wait_for_progress()

    async def slow_role(self, role):
        """Two of three nodes are slow, of which one at most may be evicted or noisy."""
        node_ids = self.random.sample(getattr(self.cluster, role), 2)
        async with self.stall_nodes(node_ids):
            await self.wait_for_warnings(node_ids)
            await self.observer.wait_for_progress()

    async def slow_nodes_in_turn(self, role):
        """Each node exceeds the median, unlike in slow_role(), so the limits apply to the second.

        A mark is required, because the mean of a minute yields one on a busy machine too.
        """
        for node_id in self.random.sample(getattr(self.cluster, role), 2):
            async with self.stall_nodes([node_id]):
                await self.wait_for_warnings([node_id])
                if role == "simulators":
                    await self.observer.wait_until_resolved(
                        "eviction", "noisy mark", self.find_missing_mark
                    )
        await self.observer.wait_for_progress()

    async def flap_node(self, role):
        node_ids = self.select_nodes(role)
        for _ in range(4):
            self.cluster.partition_nodes(node_ids)
            await asyncio.sleep(1.2)
            self.cluster.heal_faults()
            await asyncio.sleep(0.6)
        await self.wait_for_warnings(node_ids, is_stalling=False)
        self.kill_peer(node_ids[0])
        await self.observer.wait_for_progress()

    async def surge_arenas(self, role):
        """A node dies while arenas wait. Each must start as those that run are deleted."""
        api, workload = self.api, self.observer.workload
        arena_ids = [await api.create_arena("heavy", HEAVY_SCENE) for _ in range(HEAVY_ARENA_COUNT)]
        late_id = await workload.create_arena("late", {"kind": "field", "bodies": 60})
        for arena_id in arena_ids:
            await api.fetch_bytes(
                "POST", f"/v1/arenas/{arena_id}/settings", {"keeps_running": True}
            )
        await workload.start_class(late_id, student_count=1)
        await asyncio.sleep(SURGE_DURATION_S)
        for arena_id in (*arena_ids, late_id):
            state = (await api.get_arena(arena_id))["state"]
            self.record.event_counts[f"arena {state} in a surge"] += 1
        self.cluster.kill_nodes(self.select_nodes(role))
        while arena_ids:
            arenas = []

            async def find_unstarted_arenas():
                arenas[:] = [await api.get_arena(arena_id) for arena_id in arena_ids]
                states = [(arena["id"], arena["state"]) for arena in arenas]
                return None if any(arena["verified_tick"] for arena in arenas) else states

            await self.observer.wait_until_resolved("admission", "start", find_unstarted_arenas)
            for arena in arenas:
                if arena["verified_tick"]:
                    await self.delete_arena(arena["id"])
                    arena_ids.remove(arena["id"])
        await self.observer.wait_for_progress()

    async def delete_arena(self, arena_id):
        async def find_refusal():
            url, path = self.random.choice(self.api.gateway_urls), f"/v1/arenas/{arena_id}"
            status, body = await send_request(url, "DELETE", path, self.api.admin_token)
            return None if status in (204, 404) else (status, body)

        await self.observer.wait_until_resolved("admission", "deletion", find_refusal)


class OverloadScenario(FaultScenario):
    cluster_class, faults_class = OverloadCluster, OverloadFaults
