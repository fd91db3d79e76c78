"""The operator's procedures, each interrupted by a fault. The cluster has spare nodes."""

import asyncio
import re
import signal

from client.http_api import send_request
from harness import disks, revocations
from harness.cluster import ROLES
from harness.experiments import import_and_fork, save_experiment
from harness.faults import Faults, name_calls

DORMANT_ARENA_COUNT = 8
# Archival takes about 70 s, and an election may start that time again.
ARCHIVAL_TIMEOUT_S = 300


class MaintenanceFaults(Faults):
    """An interference is a coroutine function that takes the id of the procedure's node."""

    def __init__(self, observer, busy_arena_id, seed):
        super().__init__(observer, busy_arena_id, seed)
        self.api, self.record = self.cluster.api, observer.record
        self.dormant_sessions, self.partition_ids = [], {}

    def list_faults(self):
        """No sequencer fails before the archival, so that it happens in the meantime."""
        procedures = self.terminate_node, self.drain_node
        early_calls = [
            (procedure, role, interference)
            for procedure in procedures
            for role in ROLES[1:]
            for interference in (self.kill_target, self.kill_peer)
        ]
        early_calls += [(self.drain_node, "simulator", self.corrupt_replicas)]
        early_calls += [(self.restart_gateway_in_isolation,)]
        early_calls += [(self.restart_in_turn, role) for role in ROLES[1:]]
        late_calls = [(p, "simulator", self.kill_leader) for p in procedures]
        late_calls += [(self.terminate_node, "gateway", self.isolate_leader)]
        late_calls += [(self.terminate_node, "sequencer", self.kill_peer)]
        late_calls += [(self.drain_node, "sequencer", f) for f in (self.wipe_peer, self.kill_all)]
        late_calls += [(self.replace_node, role) for role in ROLES[:2]]
        late_calls += [(self.restart_in_turn, "sequencer"), (self.isolate_gateway_from_controller,)]
        late_calls += [(self.interrupt_requests, role) for role in ("sequencer", "gateway")]
        for calls in early_calls, late_calls:
            self.random.shuffle(calls)
        early_calls.insert(0, (self.create_dormant_arenas,))
        early_calls += [(self.interrupt_archival,), (self.drain_without_quorum,)]
        return name_calls(early_calls + late_calls)

    def get_nodes(self, role):
        return getattr(self.cluster, f"{role}s")

    async def select_busy_node(self, role):
        """Selects a node that serves the busy arena."""
        if role == "simulator":
            replicas = (await self.api.get_arena(self.busy_arena_id))["replicas"]
            return self.random.choice([r["node_id"] for r in replicas] or self.cluster.simulators)
        return self.select_nodes("leader" if role == "sequencer" else role)[0]

    async def find_controller_leader(self):
        partitions = (await self.api.fetch_json("GET", "/v1/cluster"))["partitions"]
        return partitions[0]["leader_node_id"] or self.cluster.controllers[0]

    def select_peer(self, node_id):
        return self.random.choice(
            [id for id in self.get_nodes(self.cluster.get_role(node_id)) if id != node_id]
        )

    async def kill_target(self, node_id):
        self.cluster.kill_nodes([node_id])

    async def kill_peer(self, node_id):
        """Kills a node that may be receiving the work."""
        self.cluster.kill_nodes([self.select_peer(node_id)])

    async def kill_leader(self, node_id):
        self.cluster.kill_nodes(self.members[:1])

    async def isolate_leader(self, node_id):
        self.cluster.partition_nodes(self.members[:1])

    async def kill_all(self, node_id):
        self.cluster.kill_nodes(self.cluster.node_ids)

    async def wipe_peer(self, node_id):
        peer_id = self.select_peer(node_id)
        self.cluster.kill_nodes([peer_id])
        disks.wipe_disk(self.cluster, peer_id, self.random)

    async def corrupt_replicas(self, node_id):
        self.cluster.signal_nodes([self.select_peer(node_id)], signal.SIGUSR1)

    async def wait_for_exit(self, node_id):
        exit_codes = []

        async def find_running_process():
            exit_codes.append(self.cluster.collect_exit_code(node_id))
            return exit_codes[-1] is None

        subject = f"exit of node_id={node_id} after SIGTERM"
        await self.observer.wait_until_resolved("maintenance", subject, find_running_process)
        self.record.add_expectation("crash", subject, 0, exit_codes[-1])

    async def terminate_node(self, role, interfere):
        node_id = await self.select_busy_node(role)
        self.cluster.signal_nodes([node_id], signal.SIGTERM)
        await self.sleep_randomly(0.1)
        if interfere == self.kill_target:
            # The process may have exited by itself already.
            self.cluster.signal_nodes([node_id], signal.SIGKILL)
            self.cluster.processes[node_id].wait()
            self.cluster.collect_exit_code(node_id)
            return
        await interfere(node_id)
        await self.sleep_randomly(1)
        self.cluster.heal_faults()
        await self.wait_for_exit(node_id)

    async def restart_in_turn(self, role):
        """The rolling restart of docs/operations.md."""
        for node_id in self.get_nodes(role):
            self.cluster.signal_nodes([node_id], signal.SIGTERM)
            await self.wait_for_exit(node_id)
            await self.observer.wait_for_progress()
            self.cluster.start_nodes([node_id])
            await self.observer.wait_for_repair()

    async def wait_for_drain(self, node_id):
        async def find_remaining_work():
            drain = await self.api.fetch_json("GET", f"/v1/nodes/{node_id}/drain")
            return drain["state"] != "drained" and drain

        subject = f"drain of node_id={node_id}"
        await self.observer.wait_until_resolved("maintenance", subject, find_remaining_work)

    async def drain_node(self, role, interfere):
        """The drain must outlast the fault."""
        node_id = await self.select_busy_node(role)
        await self.api.fetch_json("POST", f"/v1/nodes/{node_id}/drain")
        await self.sleep_randomly(0.4)
        await interfere(node_id)
        await self.sleep_randomly(1)
        self.cluster.heal_faults()
        await self.wait_for_drain(node_id)
        await self.observer.wait_for_progress()
        await self.api.fetch_json("DELETE", f"/v1/nodes/{node_id}/drain")

    async def drain_without_quorum(self):
        """A dead sequencer is not drained while one of its partitions cannot move."""
        cluster, node_id = self.cluster, self.cluster.sequencers[-1]
        path = cluster.get_configuration_path(node_id)
        _, partitions = await cluster.run_command("log", "status", "--config", path)
        # The other two voters still reach the controller, so it plans the move.
        controller_id = await self.find_controller_leader()
        voter_ids = min((p["voter_ids"] for p in partitions), key=lambda ids: controller_id in ids)
        cluster.partition_nodes(voter_ids[:1], voter_ids[1:])
        cluster.kill_nodes([node_id])
        path, subject = f"/v1/nodes/{node_id}/drain", f"drain of dead node_id={node_id}"

        async def request_drain():
            """The request conflicts until the controller has noticed the node's exit."""
            url = self.api.gateway_urls[0]
            status, content = await send_request(url, "POST", path, self.api.admin_token)
            return status != 200 and (status, content)

        await self.observer.wait_until_resolved("maintenance", subject, request_drain)
        await asyncio.sleep(1)
        state = (await self.api.fetch_json("GET", path))["state"]
        self.record.add_expectation("maintenance", subject, "draining", state)
        cluster.heal_faults()
        await self.wait_for_drain(node_id)
        await self.api.fetch_json("DELETE", path)

    async def replace_node(self, role):
        """Drains a node while the leader dies, destroys it at once, and adds one with a new id."""
        nodes = self.get_nodes(role)
        node_id = nodes[-1]
        await self.api.fetch_json("POST", f"/v1/nodes/{node_id}/drain")
        await self.sleep_randomly(1)
        await self.kill_leader(node_id)
        self.cluster.heal_faults()
        await self.wait_for_drain(node_id)
        await self.remove_node(node_id)
        await self.observer.wait_for_progress()
        nodes[-1] = node_id + 1
        self.cluster.write_configuration(nodes[-1])

    async def remove_node(self, node_id):
        self.cluster.kill_nodes([node_id])

        async def try_remove_node():
            url, path = self.api.gateway_urls[0], f"/v1/nodes/{node_id}"
            status, content = await send_request(url, "DELETE", path, self.api.admin_token)
            return status not in (204, 404) and (status, content)

        subject = f"removal of node_id={node_id}"
        await self.observer.wait_until_resolved("maintenance", subject, try_remove_node)

    async def prepare_requests(self, name):
        """Returns coroutines that each change an arena through the HTTP API."""
        workload, arena_id = self.observer.workload, self.observer.workload.managed_arena_id
        requests = [save_experiment(workload, arena_id, name)]
        for index in range(3):
            experiment, path = await save_experiment(workload, arena_id, f"{name} {index}")
            if path:
                file_content = await self.api.fetch_bytes("GET", f"{path}/file")
                requests.append(import_and_fork(workload, experiment, file_content))
        for kind in "participant", "participant", "link", "subject":
            link_id, session = await revocations.join_with_link(workload, arena_id)
            requests.append(revocations.revoke_student(workload, kind, link_id, session))
        return requests

    async def interrupt_requests(self, role):
        """Kills nodes of `role` during requests, which slow commits stretch over 0.1 to 0.5 s."""
        cluster, workload = self.cluster, self.observer.workload

        async def send_later(request):
            await self.sleep_randomly(0.3)
            await request

        for kill_count in 1, 2, len(self.get_nodes(role)):
            name = f"{workload.name_prefix} interrupted {self.random.getrandbits(32)}"
            requests = await self.prepare_requests(name)
            cluster.delay_links(cluster.sequencers, cluster.sequencers, 0.04)
            responses = asyncio.gather(*map(send_later, requests))
            await asyncio.sleep(0.3)
            cluster.kill_nodes(self.random.sample(self.get_nodes(role), kill_count))
            # Longer than a gateway waits for a leader only if every sequencer is down.
            await asyncio.sleep(5.5 if kill_count > 2 else 0.2)
            cluster.heal_faults()
            await responses
            await self.observer.wait_for_repair()

    async def isolate_gateway_from_controller(self):
        """Revokes a subject while a gateway still reaches the leaders on the other sequencers."""
        workload = self.observer.workload
        link_id, session = await revocations.join_with_link(workload, self.busy_arena_id)
        controller_id = await self.find_controller_leader()
        self.cluster.partition_nodes(self.cluster.gateways[-1:], [controller_id])
        connected_url, isolated_url = sorted(self.api.gateway_urls)
        revocation = await revocations.revoke_student(
            workload, "subject", link_id, session, connected_url
        )

        async def find_accepted_token():
            is_accepted = await revocations.try_token(workload, revocation, isolated_url, "join")
            return revocation.is_confirmed and is_accepted is not False

        subject = f"refusal at {isolated_url}"
        await self.observer.wait_until_resolved("revocation", subject, find_accepted_token)

    async def restart_gateway_in_isolation(self):
        """A revoked subject connects before the new process has heard from any sequencer."""
        cluster, workload = self.cluster, self.observer.workload
        url, revocation = self.random.choice(self.api.gateway_urls), None
        while not (revocation and revocation.is_confirmed):
            link_id, session = await revocations.join_with_link(workload, self.busy_arena_id)
            revocation = await revocations.revoke_student(
                workload, "subject", link_id, session, url
            )
        node_ids = [cluster.get_node_id(url)]
        cluster.kill_nodes(node_ids)
        cluster.partition_nodes(node_ids)
        cluster.start_nodes(node_ids)

        async def find_closed_port():
            return (await send_request(url, "GET", "/healthz", ""))[0] != 200

        await self.observer.wait_until_resolved("progress", f"start of {url}", find_closed_port)
        uses = asyncio.gather(
            *(
                revocations.record_token_use(workload, revocation, url, e)
                for e in revocations.ENDPOINTS
            )
        )
        await asyncio.sleep(0.1)
        cluster.heal_faults()
        await uses

    async def create_dormant_arena(self, index):
        """Leaves it with pending commands, an experiment and a revoked link."""
        workload = self.observer.workload
        await asyncio.sleep(index * 0.3)
        arena_id = await workload.create_arena(f"dormant-{index}", {})
        self.partition_ids[arena_id] = (await self.api.get_arena(arena_id))["partition_id"]
        self.dormant_sessions.append(await workload.leave_commands_pending(arena_id))
        link_id, session = await revocations.join_with_link(workload, arena_id)
        session.abandon_connection(linger_s=0)
        await revocations.revoke_student(workload, "link", link_id, session)
        await save_experiment(workload, arena_id, f"dormant-{index}")

    async def create_dormant_arenas(self):
        self.dormant_sessions = []
        await asyncio.gather(*map(self.create_dormant_arena, range(DORMANT_ARENA_COUNT)))

    def list_archived_sessions(self):
        """Finds the record blobs of docs/storage.md."""
        paths = self.cluster.directory.glob("data-*/blobs/*/*/*.record.*")
        arena_ids = {int(re.match(r"\d+", path.name)[0]) for path in paths}
        return [s for s in self.dormant_sessions if s.identity["arena_id"] in arena_ids]

    async def find_partition_leader(self, session):
        """Does not address the session's arena, which would wake it."""
        partitions = (await self.api.fetch_json("GET", "/v1/cluster"))["partitions"]
        partition = partitions[self.partition_ids[session.identity["arena_id"]]]
        return partition["leader_node_id"] or partition["member_node_ids"][0]

    async def interrupt_archival(self):
        """Kills a sequencer while arenas are being archived, and the leaders of waking arenas."""
        if not self.dormant_sessions:
            return

        async def find_missing_records():
            return len(self.list_archived_sessions()) < DORMANT_ARENA_COUNT // 2

        wait_until_resolved = self.observer.wait_until_resolved
        await wait_until_resolved(
            "maintenance", "archival", find_missing_records, ARCHIVAL_TIMEOUT_S
        )
        sessions = self.list_archived_sessions()
        for session in sessions:
            leader_id = await self.find_partition_leader(session)
            waking = self.observer.workload.task_group.create_task(session.resolve_commands())
            await self.sleep_randomly(0.03)
            self.cluster.kill_nodes([leader_id])
            if session is sessions[1]:
                disks.wipe_disk(self.cluster, leader_id, self.random)
            self.cluster.heal_faults()
            await self.observer.wait_for_repair()
            await waking
            self.record.event_counts["archived arena woken"] += 1
