"""A cluster of over 64 nodes, which opens links on demand and sends its map as deltas."""

import asyncio
import itertools
import json
import signal

from client.http_api import Api, send_request
from harness import disks
from harness.cluster import Cluster
from harness.faults import name_calls
from harness.maintenance import MaintenanceFaults
from harness.observer import HANG_TIMEOUT_S
from harness.scenario import FaultScenario

DENSE_NODE_COUNT_MAX = 64
# Each is a second more than the product's.
REVOCATION_DELAY_MAX_S, UNUSED_LINK_TIMEOUT_S = 4, 6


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
        calls += [(self.revoke_during_pause,), (self.cross_dense_limit,)]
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

    async def revoke_during_pause(self):
        """A teacher is revoked while most gateways are stopped. Requests wait for their SIGCONT."""
        cluster, api = self.cluster, self.api
        subject = f"teacher-{self.random.getrandbits(32)}"
        token = cluster.sign_token(role="teacher", sub=subject)
        creation = {"name": subject, "scene": {}, "idempotency_key": subject}
        path = f"/v1/arenas/{(await api.fetch_json('POST', '/v1/arenas', creation, token))['id']}"
        stopped_urls = api.gateway_urls[2:]
        stopped_ids = [cluster.get_node_id(url) for url in stopped_urls]
        cluster.stop_nodes(stopped_ids)
        await Api(api.gateway_urls[:2], api.admin_token).fetch_json(
            "POST", "/v1/revocations", {"subject": subject}
        )
        await asyncio.sleep(REVOCATION_DELAY_MAX_S)
        requests = [("POST", f"{path}/join", None), ("POST", f"{path}/links", {"role": "teacher"})]
        requests += [("DELETE", path, None), ("GET", "/v1/arenas", None)]
        requests += [("POST", "/v1/arenas", {"name": subject, "scene": {}})]
        attempts = list(zip(stopped_urls, itertools.cycle(requests)))
        responses = asyncio.gather(
            *(
                send_request(url, method, target, token, body, HANG_TIMEOUT_S)
                for url, (method, target, body) in attempts
            )
        )
        await asyncio.sleep(0.5)
        cluster.signal_nodes(stopped_ids, signal.SIGCONT)
        served = [
            (attempt, status)
            for attempt, (status, _) in zip(attempts, await responses)
            if status not in (401, 503)
        ]
        self.record.add_expectation("revocation", f"requests of revoked {subject}", [], served)
        await self.delete_arena(path)

    async def delete_arena(self, path):
        async def find_refusal():
            url = self.api.gateway_urls[0]
            status, content = await send_request(url, "DELETE", path, self.api.admin_token)
            return status not in (204, 404) and (status, content)

        await self.observer.wait_until_resolved("progress", f"DELETE {path}", find_refusal)

    async def cross_dense_limit(self):
        """Removes simulators down to 64 nodes and adds others. A host restarts at each size."""
        cluster = self.cluster
        removed_ids = cluster.simulators[DENSE_NODE_COUNT_MAX - len(cluster.node_ids) :]
        for node_id in removed_ids:
            await self.api.fetch_json("POST", f"/v1/nodes/{node_id}/drain")
            await self.wait_for_drain(node_id)
            await self.remove_node(node_id)
            cluster.simulators.remove(node_id)
        await self.restart_host()
        for node_id in removed_ids:
            cluster.simulators.append(node_id + len(removed_ids))
            cluster.write_configuration(cluster.simulators[-1])
        cluster.heal_faults()
        await self.observer.wait_for_repair()
        await asyncio.sleep(UNUSED_LINK_TIMEOUT_S)
        await self.restart_host()

    async def restart_host(self):
        self.cluster.kill_nodes([self.random.choice(self.cluster.controllers)])
        self.cluster.heal_faults()
        await self.observer.wait_for_progress()
        await self.observer.wait_for_repair()


class LargeScenario(FaultScenario):
    cluster_class, faults_class = LargeCluster, LargeFaults
