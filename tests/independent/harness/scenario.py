"""One run: starts the load, waits for or injects faults, and exports the cluster's state."""

import asyncio
import re
import time

from client.history import export_history
from harness import bad_requests, disks, experiments, irregular_senders, revocations, scores
from harness.cluster import Cluster
from harness.faults import Faults
from harness.observer import Observer
from harness.programs import ProgramEditor
from harness.stale_tokens import StaleTokens
from harness.workload import SCENE_BODY_COUNT, Workload, cancel_tasks, generate_bouncing_scene

ROUND_TIMEOUT_S = 1200
# The load continues until these have occurred, because the checks or their mutations need them.
SLOW_EVENTS = (
    "burst",
    "snapshot reason 2",
    "participant revocation 204",
    "link revocation 204",
    "subject revocation 201",
    "forked import",
    "program POST 200",
    "program POST 409",
    "results 200",
    "results of a third round",
    "resume from standby",
    "epoch continued on the second path",
)


class Scenario:
    """Puts load on a cluster for `duration_s`, while others may inject faults."""

    selected_checks = None
    slow_events = SLOW_EVENTS

    def __init__(self, cluster, record, task_group, options):
        self.cluster, self.record, self.options = cluster, record, options
        self.workload = Workload(cluster, record, task_group, options.seed)
        self.observer = Observer(self.workload)
        self.exported_tick = 0
        self.program_editor = None

    async def start_load(self):
        workload = self.workload
        scene = {"kind": "field", "bodies": SCENE_BODY_COUNT, "seed": self.options.seed}
        busy_id = await workload.create_arena("busy", scene)
        quiet_id = await workload.create_arena("quiet", {"kind": "chains", "bodies": 20})
        idle_id = await workload.create_arena("idle", {})
        bouncing_scene = generate_bouncing_scene(workload.random)
        workload.bouncing_arena_id = await workload.create_arena("bouncing", bouncing_scene)
        managed_id = await workload.create_arena("managed", {"kind": "field", "bodies": 10})
        workload.managed_arena_id = managed_id
        await workload.start_class(busy_id, self.options.students)
        await workload.start_class(quiet_id, 2)
        await scores.start_match(workload)
        self.program_editor = ProgramEditor(workload, quiet_id)
        await self.program_editor.start_editing()
        for _ in range(2):
            workload.start_viewer(workload.run_intermittent_viewer(busy_id))
        workload.start_sender(workload.run_administrator())
        for uses_routers in False, True:
            workload.start_sender(
                irregular_senders.send_invalid_commands(workload, busy_id, uses_routers)
            )
        workload.start_sender(irregular_senders.send_bursts(workload, busy_id))
        workload.start_sender(irregular_senders.send_delayed_copies(workload, busy_id))
        workload.start_sender(revocations.send_teacher_actions(workload, managed_id))
        workload.start_sender(revocations.revoke_students(self.observer, managed_id))
        workload.start_sender(revocations.reuse_revoked_tokens(workload, managed_id))
        await self.observer.wait_for_progress()
        workload.start_sender(experiments.run_experiments(workload, [busy_id, quiet_id]))
        await asyncio.gather(
            workload.leave_commands_pending(busy_id),
            workload.leave_commands_pending(idle_id),
        )

    async def stop_load(self):
        self.observer.fault_name = "end"

        async def find_missing_events():
            return [name for name in self.slow_events if not self.record.event_counts[name]]

        await self.observer.wait_until_resolved("progress", "slow events", find_missing_events)
        # The first call ends the senders that start further ones.
        for _ in range(2):
            await cancel_tasks(self.workload.sender_tasks)
        sessions = self.workload.sessions
        tasks = [self.workload.task_group.create_task(s.resolve_commands()) for s in sessions]

        async def find_unresolved_sessions():
            return [s.session_id for s, task in zip(sessions, tasks) if not task.done()]

        await self.observer.wait_until_resolved("progress", "outcomes", find_unresolved_sessions)
        await cancel_tasks(self.workload.viewer_tasks)

    async def wait_for_hashes(self, last_ticks):
        """Waits until each arena of `last_ticks` has verified its tick."""
        api = self.cluster.api
        # A session wakes its arena, which then closes the ticks of scheduled commands.
        for arena_id in last_ticks:
            await (await self.workload.join_student(arena_id)).open_epoch()

        async def find_unverified_arenas():
            arenas = [await api.get_arena(arena_id) for arena_id in last_ticks]
            return [arena for arena in arenas if arena["verified_tick"] < last_ticks[arena["id"]]]

        await self.observer.wait_until_resolved("progress", "hashes", find_unverified_arenas)

    async def export_histories(self):
        api, record = self.cluster.api, self.record
        last_ticks = dict.fromkeys(self.workload.arena_ids, 0)
        for event in record.deliveries + [o for o in record.outcomes if o.is_saved]:
            last_ticks[event.arena_id] = max(last_ticks[event.arena_id], event.tick)
        for reading in record.scores:
            last_ticks[reading.arena_id] = max(last_ticks[reading.arena_id], reading.tick)
        await self.observer.wait_for_repair()
        await self.wait_for_hashes(last_ticks)
        record.listed_arenas = await experiments.export_arenas(self.workload)
        record.listed_experiments = await experiments.list_experiments(api, last_ticks)
        record.final_token_states = await revocations.get_token_states(self.observer)
        if self.program_editor:
            record.program_versions = await self.program_editor.read_all_versions()
        for arena_id in last_ticks:
            record.histories[arena_id] = await export_history(api, arena_id)
            record.replays[arena_id] = await self.cluster.run_admin_command("replay", arena_id)
        if match_id := self.workload.match_arena_id:
            # The replay can end with ticks that have no hash yet, which the CSV omits.
            await self.wait_for_hashes({match_id: record.replays[match_id][1].get("last_tick", 0)})
            await scores.export_match(self.workload)

    async def export_recent_history(self):
        api, arena_id = self.cluster.api, self.workload.arena_ids[0]
        history = await export_history(api, arena_id, self.exported_tick + 1)
        self.record.intermediate_histories.append(history)
        self.exported_tick = max(history.commands, default=self.exported_tick)

    def print_progress(self, text):
        clock = time.strftime("%X", time.gmtime())
        print(f"  {clock} {self.options.name:11} tick {self.exported_tick:6} {text}")

    async def run_phases(self):
        await self.observer.wait_for_repair()
        await self.start_load()
        self.print_progress(f"load started on arena_ids={self.workload.arena_ids}")
        deadline = time.monotonic() + self.options.duration_s
        while time.monotonic() < deadline:
            await asyncio.sleep(min(5, deadline - time.monotonic()))
            await self.export_recent_history()
            self.print_progress(f"command_count={len(self.record.commands)}")
        await self.observer.wait_for_progress()
        await self.stop_load()
        await self.export_histories()


class FaultScenario(Scenario):
    """Owns the cluster, and injects each fault of `faults_class` in turn."""

    cluster_class, faults_class = Cluster, Faults

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.stale_tokens = StaleTokens(self.observer)

    async def complete_command(self, *arguments):
        """Repeats the command until it succeeds, and returns when its last run began."""
        start_times = []

        async def run_command():
            start_times.append(time.monotonic())
            exit_code, result = await self.cluster.run_admin_command(*arguments)
            return exit_code and result

        await self.observer.wait_until_resolved("maintenance", arguments[0], run_command)
        return start_times[-1]

    async def recover_cluster(self):
        self.cluster.heal_faults()
        await self.observer.wait_for_progress()
        await self.observer.wait_for_repair()

    async def inject_faults(self):
        faults = self.faults_class(self.observer, self.workload.arena_ids[0], self.options.seed)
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
                await self.stale_tokens.try_tokens()
                await self.export_recent_history()
                self.record.event_counts["fault"] += 1
                self.print_progress(f"{time.monotonic() - started_at:5.1f} s  {name}")

    async def run_phases(self):
        self.cluster.heal_faults()
        await self.observer.wait_for_repair()
        await self.start_load()
        busy_id = self.workload.arena_ids[0]
        await bad_requests.send_bad_messages(self.workload, busy_id)
        await bad_requests.send_bad_requests(self.workload, busy_id)
        await self.stale_tokens.try_tokens()
        await self.inject_faults()
        await self.stop_load()
        # The export then comes from the disks.
        self.cluster.kill_nodes(self.cluster.node_ids)
        self.cluster.heal_faults()
        await self.export_histories()


async def run_scenario(cluster, record, options):
    async with asyncio.timeout(ROUND_TIMEOUT_S * options.rounds), asyncio.TaskGroup() as task_group:
        await options.scenario_class(cluster, record, task_group, options).run_phases()
        await cancel_tasks(asyncio.all_tasks() - {asyncio.current_task()})
