"""One run: starts the load, injects each fault in turn, and exports the histories."""

import asyncio
import re
import time

from client.history import export_history
from harness import bad_requests, disks, irregular_senders
from harness.faults import Faults
from harness.observer import Observer
from harness.workload import SCENE_BODY_COUNT, Workload, generate_bouncing_scene


class Scenario:
    def __init__(self, cluster, record, task_group, options):
        self.cluster, self.record, self.options = cluster, record, options
        self.workload = Workload(cluster, record, task_group, options.seed)
        self.observer = Observer(self.workload)

    async def start_load(self):
        workload = self.workload
        scene = {"kind": "field", "bodies": SCENE_BODY_COUNT, "seed": self.options.seed}
        busy_id = await workload.create_arena("busy", scene)
        quiet_id = await workload.create_arena("quiet", {"kind": "chains", "bodies": 20})
        idle_id = await workload.create_arena("idle", {})
        bouncing_scene = generate_bouncing_scene(workload.random)
        workload.bouncing_arena_id = await workload.create_arena("bouncing", bouncing_scene)
        await workload.start_class(busy_id, self.options.students)
        await workload.start_class(quiet_id, 2)
        workload.start_viewer(workload.run_intermittent_viewer(busy_id))
        workload.start_sender(workload.run_administrator())
        workload.start_sender(irregular_senders.send_invalid_commands(workload, busy_id))
        workload.start_sender(irregular_senders.send_bursts(workload, busy_id))
        workload.start_sender(irregular_senders.send_delayed_copies(workload, busy_id))
        await asyncio.gather(
            workload.leave_commands_pending(busy_id),
            workload.leave_commands_pending(idle_id),
            bad_requests.send_bad_messages(workload, busy_id),
            bad_requests.send_bad_requests(workload, busy_id),
        )

    async def recover_cluster(self):
        self.cluster.heal_faults()
        await self.observer.wait_for_progress()
        await self.observer.wait_for_repair()

    async def inject_faults(self):
        faults = Faults(self.observer, self.workload.arena_ids[0], self.options.seed)
        exported_tick = 0
        for _ in range(self.options.rounds):
            disks.copy_disks(self.cluster, self.cluster.sequencers)
            await self.recover_cluster()
            for name, inject_fault in faults.list_faults():
                if not re.search(self.options.faults, name):
                    continue
                self.observer.fault_name, started_at = name, time.monotonic()
                await faults.find_leader()
                await inject_fault()
                await self.recover_cluster()
                api, arena_id = self.cluster.api, faults.busy_arena_id
                history = await export_history(api, arena_id, exported_tick + 1)
                self.record.intermediate_histories.append(history)
                exported_tick = max(history.commands, default=exported_tick)
                self.record.event_counts["fault"] += 1
                clock, duration_s = (
                    time.strftime("%X", time.gmtime()),
                    time.monotonic() - started_at,
                )
                print(f"  {clock} tick {exported_tick:6} {duration_s:5.1f} s  {name}")

    async def stop_load(self):
        self.observer.fault_name = "end"
        for task in self.workload.sender_tasks:
            task.cancel()
        await asyncio.wait(self.workload.sender_tasks)
        sessions = self.workload.sessions
        tasks = [self.workload.task_group.create_task(s.resolve_commands()) for s in sessions]

        async def find_unresolved_sessions():
            return [s.session_id for s, task in zip(sessions, tasks) if not task.done()]

        await self.observer.wait_until_resolved("progress", "outcomes", find_unresolved_sessions)

    async def export_histories(self):
        """Restarts every node first, so that the export comes from the disks."""
        api, record = self.cluster.api, self.record
        last_ticks = dict.fromkeys(self.workload.arena_ids, 0)
        for task in self.workload.viewer_tasks:
            task.cancel()
        for event in record.deliveries + [o for o in record.outcomes if o.is_saved]:
            last_ticks[event.arena_id] = max(last_ticks[event.arena_id], event.tick)
        self.cluster.kill_nodes(self.cluster.node_ids)
        self.cluster.heal_faults()
        await self.observer.wait_for_repair()
        # A session wakes its arena, which then closes the ticks of scheduled commands.
        for arena_id in last_ticks:
            await (await self.workload.join_student(arena_id)).open_epoch()

        async def find_unverified_arenas():
            arenas = [await api.get_arena(arena_id) for arena_id in last_ticks]
            return [arena for arena in arenas if arena["verified_tick"] < last_ticks[arena["id"]]]

        await self.observer.wait_until_resolved("progress", "hashes", find_unverified_arenas)
        record.listed_arenas = [arena["name"] for arena in await api.list_arenas()]
        for arena_id in last_ticks:
            record.histories[arena_id] = await export_history(api, arena_id)
            access = "--url", api.gateway_urls[0], "--token", api.admin_token
            record.replays[arena_id] = await self.cluster.run_command("replay", arena_id, *access)


async def run_scenario(cluster, record, options):
    async with asyncio.TaskGroup() as task_group:
        scenario = Scenario(cluster, record, task_group, options)
        cluster.heal_faults()
        await scenario.observer.wait_for_repair()
        await scenario.start_load()
        await scenario.inject_faults()
        await scenario.stop_load()
        await scenario.export_histories()
        cluster.kill_nodes(cluster.node_ids)
