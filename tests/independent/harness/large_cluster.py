"""A cluster of over 64 nodes, which opens links on demand and sends its map as deltas."""

import asyncio
import json
import signal

from client.http_api import send_request
from harness import disks
from harness.cluster import Cluster
from harness.faults import name_calls
from harness.maintenance import MaintenanceFaults
from harness.scenario import FaultScenario


class LargeCluster(Cluster):
    # From nine sequencers on, the controller's hosts get no arenas.
    replaced_node_ids = {
        "sequencers": range(1, 11),
        "simulators": range(101, 131),
        "routers": range(151, 165),
        "gateways": range(201, 213),
    }
    # The relay cannot carry this many links without making them silent.
    has_relayed_links = False


class LargeFaults(MaintenanceFaults):
    def list_faults(self):
        node_faults = self.kill_node, self.stop_node
        calls = [(f, r) for f in node_faults for r in ("leader", "simulator", "router", "gateway")]
        calls += [
            (self.kill_replicas,),
        ]
        calls += [(self.lose_controller, method) for method in ("kill", "stop")]
        calls += [(self.miss_map_deltas,)]
        calls += [(self.drain_node, "sequencer", self.kill_peer), (self.overlap_faults,)]
        calls += [(self.kill_all_nodes, disks.wipe_disk)]
        self.random.shuffle(calls)
        return name_calls(calls)

    async def find_leader(self):
        arena = await self.api.get_arena(self.busy_arena_id)
        self.members = sorted(arena["member_node_ids"], key=arena["leader_node_id"].__ne__)
        self.replica_node_ids = [replica["node_id"] for replica in arena["replicas"]]

    def select_nodes(self, role):
        if role == "simulator":
            return [self.random.choice(self.replica_node_ids)]
        return super().select_nodes(role)

    async def kill_replicas(self):
        """The successors have no link to the arena's leader or routers yet."""
        self.cluster.kill_nodes(self.replica_node_ids)
        await self.observer.wait_for_progress()

    async def lose_controller(self, method):
        """Without a new map, an arena loses its leader, a replica and a router."""
        cluster = self.cluster
        node_ids = [id for r in ("leader", "simulator", "router") for id in self.select_nodes(r)]
        (cluster.kill_nodes if method == "kill" else cluster.stop_nodes)(cluster.controllers)
        await self.observer.wait_for_progress()
        cluster.kill_nodes(node_ids)
        await self.observer.wait_for_progress()

    async def miss_map_deltas(self):
        """Half of the gateways are stopped while the map changes and the controller fails over."""
        cluster = self.cluster
        dead_ids = self.random.sample(cluster.simulators, 3)
        controller_id = await self.find_controller_leader()
        cluster.stop_nodes(cluster.gateways[::2])
        for node_id in *dead_ids, controller_id:
            cluster.kill_nodes([node_id])
            await asyncio.sleep(1)
        cluster.start_nodes([controller_id])
        cluster.signal_nodes(cluster.gateways, signal.SIGCONT)

        async def find_outdated_maps():
            maps = {}
            for url in list(self.api.gateway_urls):
                status, body = await send_request(url, "GET", "/v1/cluster", self.api.admin_token)
                nodes = json.loads(body)["nodes"] if status == 200 else []
                maps[url] = {node["id"] for node in nodes if node["is_alive"]}
            expected = set(cluster.node_ids) - set(dead_ids)
            return {url: ids ^ expected for url, ids in maps.items() if ids != expected}

        await self.observer.wait_until_resolved("progress", "equal maps", find_outdated_maps)


class LargeScenario(FaultScenario):
    cluster_class, faults_class = LargeCluster, LargeFaults
