"""The rolling upgrade of docs/upgrading.md, with a fault in each step.

The older release is the executable of --earlier-binary. By default it is this build with only the
previous cluster version, from tests/cluster/release_node.
"""

import signal
import time

from harness import disks
from harness.backups import MaintenanceScenario
from harness.cluster import Cluster
from harness.faults import name_calls
from harness.large_cluster import LargeCluster, LargeFaults
from harness.maintenance import MaintenanceFaults
from harness.scenario import FaultScenario


class UpgradeCluster(Cluster):
    def __enter__(self):
        # What each node runs from its next start on.
        self.releases = dict.fromkeys(self.node_ids, "older")
        return super().__enter__()

    def get_node_executable(self, node_id):
        if self.releases[node_id] == "newer":
            return [self.binary]
        if self.earlier_binary:
            return [self.earlier_binary]
        return [self.binary.with_name("tickarena-release-node"), "older"]


class LargeUpgradeCluster(UpgradeCluster, LargeCluster):
    pass


class UpgradeFaults(MaintenanceFaults):
    def list_faults(self):
        calls = [(self.roll_nodes, "newer", 0.5), (self.kill_all_nodes, disks.wipe_disk)]
        calls += [(self.overlap_faults,), (self.roll_nodes, "older", 1)]
        calls += [(self.finalize_with_dead_older_node,), (self.roll_nodes, "newer", 1)]
        calls += [(self.finalize_upgrade,), (self.start_older_release,)]
        calls += [(self.kill_all_nodes, disks.restore_old_disk)]
        return name_calls(calls)

    async def replace_process(self, node_id, release):
        self.cluster.signal_nodes([node_id], signal.SIGTERM)
        await self.wait_for_exit(node_id)
        self.cluster.releases[node_id] = release

    async def roll_nodes(self, release, share, skipped_id=None):
        """Installs `release` on that share of the nodes that lack it. Every third loses a peer."""
        cluster = self.cluster
        node_ids = [id for id in cluster.node_ids if cluster.releases[id] != release]
        node_ids = [id for id in node_ids if id != skipped_id]
        for index, node_id in enumerate(self.random.sample(node_ids, int(len(node_ids) * share))):
            await self.replace_process(node_id, release)
            cluster.start_nodes([node_id])
            if index % 3 == 0:
                await self.sleep_randomly(0.3)
                await self.kill_peer(node_id)
                cluster.heal_faults()
            await self.observer.wait_for_repair()

    async def finalize_with_dead_older_node(self):
        """Every running node has the newer release, and the controller has restarted."""
        cluster, node_id = self.cluster, self.random.choice(self.cluster.simulators)
        await self.roll_nodes("newer", 1, node_id)
        cluster.kill_nodes([node_id] + cluster.controllers)
        cluster.start_nodes(cluster.controllers)
        await self.observer.wait_for_progress()

        async def find_missing_refusal():
            exit_code, output = await cluster.run_admin_command("finalize-upgrade")
            self.record.add_expectation("maintenance", "premature finalization", 1, exit_code)
            return exit_code and f"node_id={node_id}" not in str(output) and output

        await self.observer.wait_until_resolved("maintenance", "refusal", find_missing_refusal)

    async def finalize_upgrade(self):
        """The controller's and the busy arena's leaders die during the first attempt."""
        cluster, controller_id = self.cluster, await self.find_controller_leader()
        disks.copy_disks(cluster, cluster.sequencers)
        await self.observer.wait_for_repair()
        cluster.delay_links(cluster.sequencers, cluster.sequencers, 0.04)
        self.record.finalization_started_at = time.monotonic()
        task_group = self.observer.workload.task_group
        attempt = task_group.create_task(cluster.run_admin_command("finalize-upgrade"))
        await self.sleep_randomly(0.4)
        cluster.kill_nodes([controller_id, self.members[0]])
        cluster.heal_faults()

        async def find_refusal():
            exit_code, output = await cluster.run_admin_command("finalize-upgrade")
            return exit_code and output

        await attempt
        await self.observer.wait_until_resolved("maintenance", "finalization", find_refusal)

    async def start_older_release(self):
        """A sequencer refuses its directory, and a node of another role is not admitted."""
        cluster = self.cluster
        node_ids = [self.members[0], await self.select_busy_node("simulator")]
        for node_id in node_ids:
            await self.replace_process(node_id, "older")
        cluster.start_nodes(node_ids)

        async def find_running_sequencer():
            return node_ids[0] in cluster.processes and not cluster.collect_exit_code(node_ids[0])

        await self.observer.wait_until_resolved("maintenance", "refusal", find_running_sequencer)
        await self.observer.wait_for_progress()
        nodes = (await self.api.fetch_json("GET", "/v1/cluster"))["nodes"]
        older_ids = [node["id"] for node in nodes if node["is_alive"] and node["version_max"] < 6]
        self.record.add_expectation("maintenance", "admitted older nodes", [], older_ids)
        if cluster.collect_exit_code(node_ids[1]) is None:
            cluster.kill_nodes(node_ids)
        cluster.releases.update(dict.fromkeys(node_ids, "newer"))


class LargeUpgradeFaults(UpgradeFaults, LargeFaults):
    def list_faults(self):
        calls = [(self.roll_nodes, "newer", 0.5), (self.lose_controller, "kill")]
        calls += [(self.roll_nodes, "older", 1), (self.roll_nodes, "newer", 1)]
        return name_calls(calls + [(self.finalize_upgrade,), (self.revoke_during_pause,)])


class LargeUpgradeScenario(FaultScenario):
    cluster_class, faults_class = LargeUpgradeCluster, LargeUpgradeFaults


class UpgradeScenario(MaintenanceScenario):
    cluster_class, faults_class = UpgradeCluster, UpgradeFaults
    required_events = ("redirect to a router",)
