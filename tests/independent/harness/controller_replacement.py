"""`tickarena replace-controller` of docs/operations.md, with a fault in each replacement."""

from client.http_api import send_request
from harness import disks
from harness.faults import name_calls
from harness.maintenance import MaintenanceFaults
from harness.scenario import FaultScenario

FIRST_ADDED_ID = 41


class ReplacementFaults(MaintenanceFaults):
    """`cluster.controllers` follows the replacements, and configurations only where stated."""

    def list_faults(self):
        interferences = (
            *(self.kill_target, self.kill_controller_leader, self.isolate_controller_leader),
            *(self.kill_all, self.power_off_all, self.wipe_remaining_host),
        )
        calls = [(self.replace_running_host, interfere) for interfere in interferences]
        calls += [(self.replace_lost_hosts, method) for method in ("kill", "partition", "stop")]
        calls += [(self.replace_failed_replacement,), (self.wipe_each_host,)]
        self.random.shuffle(calls)
        return name_calls(calls + [(self.retire_all_hosts,), (self.wipe_each_host,)])

    def select_spare(self, excluded_ids=()):
        cluster = self.cluster
        unusable_ids = *cluster.controllers, *excluded_ids
        return self.random.choice([id for id in cluster.sequencers if id not in unusable_ids])

    async def kill_controller_leader(self, node_id):
        self.cluster.kill_nodes([self.controller_leader_id])

    async def isolate_controller_leader(self, node_id):
        self.cluster.partition_nodes([self.controller_leader_id])

    async def power_off_all(self, node_id):
        self.cluster.power_off_nodes(self.cluster.node_ids)

    def wipe_host(self, node_id):
        self.cluster.kill_nodes([node_id])
        disks.wipe_disk(self.cluster, node_id, self.random)

    async def wipe_remaining_host(self, node_id):
        self.wipe_host(self.random.choice([i for i in self.cluster.controllers if i != node_id]))

    async def request_replacement(self, old_id, new_id):
        async def find_refusal():
            url = self.random.choice(self.api.gateway_urls)
            path = f"/v1/nodes/{old_id}/replace-controller"
            body = {"replacement_node_id": new_id}
            status, content = await send_request(url, "POST", path, self.api.admin_token, body)
            return status != 204 and (status, content)

        await self.observer.wait_until_resolved("maintenance", "replacement", find_refusal)
        controllers = self.cluster.controllers
        controllers[controllers.index(old_id)] = new_id
        # A replaced id must not start empty with a list that has it.
        self.cluster.write_configuration(old_id)

    async def wait_for_hosts(self):
        async def find_other_members():
            partitions = (await self.api.fetch_json("GET", "/v1/cluster"))["partitions"]
            return set(partitions[0]["member_node_ids"]) ^ set(self.cluster.controllers)

        await self.observer.wait_until_resolved("maintenance", "new hosts", find_other_members)
        self.record.event_counts["replaced controller host"] += 1

    async def replace_running_host(self, interfere):
        cluster, new_id = self.cluster, self.select_spare()
        self.controller_leader_id = await self.find_controller_leader()
        old_id = self.random.choice([self.controller_leader_id, *cluster.controllers])
        cluster.delay_links(cluster.sequencers, cluster.sequencers, 0.04)
        await self.request_replacement(old_id, new_id)
        await self.sleep_randomly(0.6)
        await interfere(new_id)
        await self.sleep_randomly(1)
        cluster.heal_faults()
        await self.wait_for_hosts()

    async def replace_lost_hosts(self, method):
        """The largest minority is replaced, and returns without having heard of that."""
        cluster = self.cluster
        lost_ids = self.random.sample(cluster.controllers, cluster.minority_size)
        getattr(cluster, f"{method}_nodes")(lost_ids)
        for old_id in lost_ids:
            await self.request_replacement(old_id, self.select_spare(lost_ids))
        await self.wait_for_hosts()
        await self.observer.wait_for_progress()

    async def replace_failed_replacement(self):
        cluster, failed_id = self.cluster, self.select_spare()
        old_id = self.random.choice(cluster.controllers)
        cluster.delay_links(cluster.sequencers, [failed_id], 0.1)
        await self.request_replacement(old_id, failed_id)
        cluster.kill_nodes([failed_id])
        await self.request_replacement(failed_id, self.select_spare([old_id]))
        await self.wait_for_hosts()

    async def wipe_each_host(self):
        """Their configurations may be outdated."""
        for node_id in self.cluster.controllers:
            self.wipe_host(node_id)
            self.cluster.start_nodes([node_id])
            await self.observer.wait_for_repair()

    async def retire_all_hosts(self):
        """Every host is replaced, destroyed and removed. Then all nodes lose power."""
        cluster = self.cluster
        for old_id in list(cluster.controllers):
            cluster.sequencers.append(max(cluster.sequencers + [FIRST_ADDED_ID - 1]) + 1)
            cluster.write_configuration(cluster.sequencers[-1])
            cluster.heal_faults()
            await self.observer.wait_for_repair()
            await self.request_replacement(old_id, cluster.sequencers[-1])
            await self.wait_for_hosts()
            await self.api.fetch_json("POST", f"/v1/nodes/{old_id}/drain")
            await self.wait_for_drain(old_id)
            await self.remove_node(old_id)
            cluster.sequencers.remove(old_id)
        await self.observer.wait_for_progress()
        for node_id in cluster.node_ids:
            cluster.write_configuration(node_id)
        cluster.power_off_nodes(cluster.node_ids)


class ReplacementScenario(FaultScenario):
    faults_class = ReplacementFaults
