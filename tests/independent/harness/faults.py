"""The fault schedules. Each starts on a repaired cluster, and the caller heals it afterwards."""

import asyncio
import functools
import random as random_module
import signal

from harness import disks
from harness.workload import cancel_tasks

# The router's 64 KB of unsent data, and the stalled viewer's receive buffer.
BUFFERED_BYTES_MAX = 80_000
RING_TICK_COUNT = 6 * 60
# Longer than the 2 s after which release 0.1.0 stopped counting a dead member.
FAILURE_INTERVAL_S = 3


def name_calls(calls):
    """Returns a name and a partial function for each tuple of a function and its arguments."""
    return [
        (" ".join(getattr(x, "__name__", str(x)) for x in call), functools.partial(*call))
        for call in calls
    ]


class Faults:
    def __init__(self, observer, busy_arena_id, seed):
        self.observer, self.cluster = observer, observer.workload.cluster
        self.busy_arena_id = busy_arena_id
        self.random = random_module.Random(seed)
        # The sequencers, with the busy arena's leader first.
        self.members = []

    def list_faults(self):
        """Returns (name, coroutine function) for every schedule, in a seeded order."""
        node_faults = self.kill_node, self.stop_node, self.isolate_node
        calls = [(f, r) for f in node_faults for r in ("leader", "simulator", "router", "gateway")]
        calls += [(self.block_leader, direction) for direction in ("input", "output")]
        calls += [(self.lose_quorum, method) for method in ("kill", "stop", "partition")]
        calls += [(self.damage_only_copies, damage) for damage in disks.DAMAGE_FUNCTIONS[:2]]
        calls += [(self.kill_all_nodes, self.random.choice(disks.DAMAGE_FUNCTIONS))]
        calls += [(self.delay_pipeline, stage) for stage in ("ticks", "frames", "commands")]
        calls += [(self.diverge_replica, count) for count in (3, 2)]
        calls += [(self.split_cluster,), (self.kill_simulators,), (self.overlap_faults,)]
        calls += [(self.stall_viewer,)]
        self.random.shuffle(calls)
        calls += [(self.lose_majority_gradually, method) for method in ("kill", "partition")]
        calls += [(self.restart_in_bare_majority, disk) for disk in ("intact", "old")]
        calls += [(self.swap_dead_member,), (self.declare_member_lost,)]
        calls += [(self.cut_roles, links) for links in ("frames", "both", "ticks", "commands")]
        # Last, because history segments and checkpoints exist only after a minute of load.
        calls += [(self.damage_each_member, f) for f in (disks.flip_bits, disks.wipe_disk)]
        return name_calls(calls)

    async def find_leader(self):
        leader_id = (await self.cluster.api.get_arena(self.busy_arena_id))["leader_node_id"]
        followers = [id for id in self.cluster.sequencers if id != leader_id]
        self.members = [leader_id] + self.random.sample(followers, len(followers))

    def select_nodes(self, role):
        """Selects as many nodes as may fail without a pause."""
        if role == "leader":
            return self.members[: self.cluster.minority_size]
        workload = self.observer.workload
        if role == "simulator":
            return [self.random.choice(self.cluster.simulators)]
        # Earlier faults move the clients, and the failure of an unused node would test nothing.
        sessions = [s for s in workload.steady_sessions if s.url in s.identity["gateway_urls"]]
        clients = workload.steady_viewers if role == "router" else sessions
        return [self.cluster.get_node_id(self.random.choice(clients).url)]

    async def sleep_randomly(self, maximum_s):
        await asyncio.sleep(self.random.uniform(0, maximum_s))

    async def kill_node(self, role):
        self.cluster.kill_nodes(self.select_nodes(role))
        await self.observer.wait_for_progress()
        await self.sleep_randomly(3 if role == "leader" else 0.5)

    async def stop_node(self, role):
        self.cluster.stop_nodes(self.select_nodes(role))
        await self.observer.wait_for_progress()

    async def isolate_node(self, role):
        self.cluster.partition_nodes(self.select_nodes(role))
        await self.observer.wait_for_progress()

    async def block_leader(self, direction):
        sides = self.members[:1], self.random.choice((self.members[1:], self.cluster.node_ids))
        self.cluster.delay_links(*(sides if direction == "output" else sides[::-1]), None)
        await self.observer.wait_for_progress()

    async def split_cluster(self):
        """Leaves the old leader with a minority, and with a node of every other role."""
        roles = "leader", "simulator", "router", "gateway"
        self.cluster.partition_nodes([id for role in roles for id in self.select_nodes(role)])
        await self.observer.wait_for_progress()

    async def lose_quorum(self, method):
        majority = self.random.sample(self.members, self.cluster.minority_size + 1)
        if method == "kill":
            self.cluster.kill_nodes(majority)
        elif method == "stop":
            self.cluster.stop_nodes(majority)
        else:
            self.cluster.delay_links(self.members, self.members, None)
        async with self.observer.expect_pause():
            await asyncio.sleep(0.7)

    async def damage_only_copies(self, damage):
        """Commits on a bare majority, then damages all of it but one member, which is cut off."""
        minority_size = self.cluster.minority_size
        damaged, intact = self.members[:minority_size], self.members[minority_size]
        disks.copy_disks(self.cluster, damaged)
        await self.observer.wait_for_repair()
        self.cluster.partition_nodes(self.members[minority_size + 1 :])
        await self.observer.wait_for_progress()
        await asyncio.sleep(0.3)
        self.cluster.partition_nodes([intact])
        self.cluster.kill_nodes(damaged)
        for node_id in damaged:
            damage(self.cluster, node_id, self.random)
        async with self.observer.expect_pause():
            others = [id for id in self.cluster.node_ids if id != intact]
            self.cluster.delay_links(others, others, 0)
            self.cluster.start_nodes(damaged)
            await asyncio.sleep(1.5)

    async def lose_majority_gradually(self, method):
        """Members fail one by one. The minority that is left must not commit, and is then wiped."""
        cluster = self.cluster
        last_members = self.select_nodes("leader")
        last_failed_id, *first_failed_ids = self.members[cluster.minority_size :]
        for node_id in first_failed_ids:
            cluster.kill_nodes([node_id])
            await asyncio.sleep(FAILURE_INTERVAL_S)
            await self.observer.wait_for_progress()
        (cluster.kill_nodes if method == "kill" else cluster.partition_nodes)([last_failed_id])
        async with self.observer.expect_pause():
            await asyncio.sleep(1)
        cluster.kill_nodes(last_members)
        for node_id in last_members:
            disks.wipe_disk(cluster, node_id, self.random)

    async def restart_in_bare_majority(self, disk):
        """A process restarts while a minority is dead. Only an intact disk may count."""
        cluster, restarted = self.cluster, self.members[:1]
        disks.copy_disks(cluster, restarted)
        cluster.kill_nodes(self.members[-cluster.minority_size :])
        await self.observer.wait_for_progress()
        cluster.kill_nodes(restarted)
        if disk == "intact":
            cluster.start_nodes(restarted)
            await self.observer.wait_for_progress()
            return
        disks.restore_old_disk(cluster, restarted[0], self.random)
        async with self.observer.expect_pause():
            # The second start must not trust a marker that the first one wrote.
            for _ in range(2):
                cluster.kill_nodes(restarted)
                cluster.start_nodes(restarted)
                await asyncio.sleep(1)

    async def swap_dead_member(self):
        """A lagging member returns just as the leader dies."""
        dead_ids = self.members[-self.cluster.minority_size :]
        self.cluster.kill_nodes(dead_ids)
        await asyncio.sleep(FAILURE_INTERVAL_S)
        self.cluster.kill_nodes(self.members[:1])
        self.cluster.start_nodes(dead_ids[:1])
        await self.observer.wait_for_progress()

    async def declare_member_lost(self):
        """All hosts reboot, and the leader's returns only after it was declared lost."""
        cluster, (missing_id, survivor_id, *_) = self.cluster, self.members

        async def find_status_without_missing_id():
            exit_code, status = await cluster.run_admin_command("status")
            is_named = f"sequencers [{missing_id}]" in str(status) and "declare-lost" in str(status)
            return None if exit_code and is_named else (exit_code, status)

        async def find_refusal(*flags):
            result = await cluster.run_log_command(survivor_id, "declare-lost", missing_id, *flags)
            return result if result[0] else None

        cluster.power_off_nodes(cluster.node_ids)
        wait_until_resolved = functools.partial(self.observer.wait_until_resolved, "maintenance")
        with self.observer.record_quorum_loss():
            cluster.start_nodes([id for id in cluster.node_ids if id != missing_id])
            await wait_until_resolved("missing node in status", find_status_without_missing_id)
            await find_refusal()
            await asyncio.sleep(1)
        await wait_until_resolved("declaration", lambda: find_refusal("--accept-data-loss"))
        await self.observer.wait_for_progress()

    async def cut_roles(self, links):
        """Cuts links between nodes that all remain reachable through a sequencer."""
        cluster, leader = self.cluster, self.members[:1]
        simulators = self.random.sample(cluster.simulators, len(cluster.simulators))
        cuts = {
            "frames": [(cluster.routers, simulators[:2])],
            "both": [(leader, simulators[:1]), (cluster.routers, simulators[1:2])],
            "ticks": [(leader, simulators)],
            "commands": [(leader, self.select_nodes("gateway"))],
        }[links]
        for side, other_side in cuts:
            cluster.partition_nodes(side, other_side)
        await self.observer.wait_for_progress()

    async def damage_each_member(self, damage):
        """No original copy of any file remains, so each reported repair must be complete."""
        for node_id in self.members:
            self.cluster.kill_nodes([node_id])
            damage(self.cluster, node_id, self.random)
            self.cluster.start_nodes([node_id])
            await self.observer.wait_for_repair()

    async def kill_all_nodes(self, damage):
        self.cluster.power_off_nodes(self.cluster.node_ids)
        for node_id in self.select_nodes("leader"):
            damage(self.cluster, node_id, self.random)
        for node_id in self.random.sample(self.cluster.node_ids, len(self.cluster.node_ids)):
            self.cluster.start_nodes([node_id])
            await self.sleep_randomly(0.1)

    async def kill_simulators(self):
        self.cluster.kill_nodes(self.cluster.simulators)
        await self.sleep_randomly(1.5)

    async def stall_viewer(self):
        """A viewer stops reading until it has left the router's ring, while leaders are killed."""
        workload = self.observer.workload
        arena_id = workload.bouncing_arena_id
        stalled, reference = [await workload.join_viewer(arena_id, "spectator") for _ in range(2)]
        resume_event = asyncio.Event()
        coroutines = stalled.watch_router(resume_event), reference.watch_arena()
        tasks = [workload.start_viewer(coroutine) for coroutine in coroutines]
        workload.steady_viewers.append(reference)
        while reference.byte_count < BUFFERED_BYTES_MAX:
            await self.observer.wait_for_progress()
        last_tick = reference.newest.tick + RING_TICK_COUNT
        while reference.newest.tick < last_tick:
            await self.find_leader()
            self.cluster.kill_nodes(self.members[:1])
            await self.observer.wait_for_progress()
            self.cluster.heal_faults()
            await self.observer.wait_for_repair()
            await asyncio.sleep(0.5)
        resume_event.set()
        await asyncio.sleep(0.5)
        workload.steady_viewers.remove(reference)
        await cancel_tasks(tasks)

    async def delay_pipeline(self, stage):
        cluster = self.cluster
        sources, destinations = {
            "commands": (cluster.gateways, cluster.sequencers),
            "ticks": (cluster.sequencers, cluster.simulators),
            "frames": (cluster.simulators, cluster.routers),
        }[stage]
        # A gradual increase leaves no silence that a failure detector could notice.
        for step in range(1, 9):
            cluster.delay_links(sources, destinations, step * 0.05)
            await asyncio.sleep(0.1)
        await asyncio.sleep(0.7)

    async def diverge_replica(self, simulator_count):
        """Corrupts one of `simulator_count` running replicas: against two, or against one."""
        arena = await self.cluster.api.get_arena(self.busy_arena_id)
        simulators = sorted({replica["node_id"] for replica in arena["replicas"]})
        self.random.shuffle(simulators)
        async with self.observer.expect_fence(simulators[0]):
            self.cluster.kill_nodes(simulators[simulator_count:])
            self.cluster.signal_nodes(simulators[:1], signal.SIGUSR1)
        await self.observer.wait_for_progress()

    async def overlap_faults(self):
        """Draws faults without waiting for recovery. Only one member's disk is damaged."""
        cluster, choose = self.cluster, self.random.choice
        damaged_id = choose(self.members)
        for _ in range(25):
            nodes = [choose(cluster.node_ids + cluster.sequencers * 2)]
            action = self.random.randrange(9)
            if action == 0:
                cluster.kill_nodes(nodes)
            elif action == 1:
                cluster.stop_nodes(nodes)
            elif action == 2:
                cluster.partition_nodes(nodes, delay_s=choose((None, 0.05, 0.3)))
            elif action == 3:
                cluster.delay_links(*self.random.sample([nodes, cluster.node_ids], 2), None)
            elif action == 4:
                cluster.kill_nodes([damaged_id])
                cluster.get_data_directory(damaged_id).mkdir(exist_ok=True)
                choose(disks.DAMAGE_FUNCTIONS)(cluster, damaged_id, self.random)
                cluster.start_nodes([damaged_id])
            elif action == 5:
                cluster.kill_nodes(nodes)
                cluster.start_nodes(nodes)
            else:
                cluster.heal_faults()
            await self.sleep_randomly(0.5)
