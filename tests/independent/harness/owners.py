"""Teachers who create, list and delete arenas at their quota, and a sender of expiring commands."""

import asyncio
import itertools
import json
import math
import time

from client.http_api import send_request
from harness import disks
from harness.cluster import Cluster
from harness.faults import name_calls
from harness.maintenance import MaintenanceFaults
from harness.scenario import SLOW_EVENTS, FaultScenario
from record import OwnerRequest

OWNERS = "ada", "grace", "alan", "edsger"
ARENA_QUOTA = 4
REQUEST_INTERVAL_S = 0.3


class Teacher:
    def __init__(self, workload, subject):
        self.workload, self.subject = workload, subject
        self.token = workload.cluster.sign_token(role="teacher", sub=subject)

    async def send_once(self, url, method, path, body=None, arenas=()):
        """Records the request even if it is cancelled. `arenas` has (id, name) pairs."""
        record, requests = self.workload.record, self.workload.record.owner_requests
        index = len(requests)
        requests.append(
            OwnerRequest(self.subject, method, time.monotonic(), math.inf, None, arenas)
        )
        status, content = await send_request(url, method, path, self.token, body)
        if status in (200, 201):
            response = json.loads(content)
            arenas = tuple((a["id"], a["name"]) for a in response.get("arenas", [response]))
        changes = {"answered_at": time.monotonic(), "status": status, "arenas": arenas}
        requests[index] = requests[index]._replace(**changes)
        record.event_counts[f"owner {method} {status}"] += 1
        permitted = {"GET": (200,), "POST": (201, 429), "DELETE": (204, 404)}[method]
        if status not in (None, 503, 504, *permitted):
            record.add_expectation("api", f"{method} {path}: {content!r}", permitted, status)
        return requests[index]

    async def create_arenas(self, prefix):
        """Sends each creation to both gateways at once, until one of them decides it."""
        for index in itertools.count():
            name, statuses = f"{self.subject} {prefix} {index}", set()
            body = {"name": name, "scene": {}, "idempotency_key": name}
            while not statuses & {201, 429}:
                await asyncio.sleep(self.workload.random.uniform(0, 2 * REQUEST_INTERVAL_S))
                urls = self.workload.api.gateway_urls
                requests = [self.send_once(url, "POST", "/v1/arenas", body) for url in urls]
                statuses = {request.status for request in await asyncio.gather(*requests)}

    async def list_and_delete_arenas(self):
        random, urls = self.workload.random, self.workload.api.gateway_urls
        while True:
            await asyncio.sleep(REQUEST_INTERVAL_S)
            arenas = (await self.send_once(random.choice(urls), "GET", "/v1/arenas")).arenas
            if arenas and random.random() < 0.6:
                arena = random.choice(arenas)
                path = f"/v1/arenas/{arena[0]}"
                await self.send_once(random.choice(urls), "DELETE", path, arenas=(arena,))


async def send_expiring_commands(workload, arena_id, uses_routers):
    session = await workload.join_student(arena_id)
    if uses_routers:
        session.use_routers()
    while True:
        await asyncio.sleep(0.05)
        if not session.is_usable():
            await session.open_epoch()
        # Those without an expiry keep newest_tick current.
        distance = workload.random.choice((0, 2, 4, 6, 10, 30))
        await session.submit_command(
            workload.generate_force(),
            permitted_refusals=["tick_closed"] if distance else [],
            expiry_tick=distance and session.newest_tick + distance,
        )


class OwnerCluster(Cluster):
    def write_configuration(self, node_id):
        super().write_configuration(node_id)
        if node_id in self.gateways:
            with self.get_configuration_path(node_id).open("a") as file:
                file.write(f"arenas_per_teacher = {ARENA_QUOTA}\n")


class OwnerFaults(MaintenanceFaults):
    def list_faults(self):
        node_faults = self.kill_node, self.stop_node, self.isolate_node
        calls = [(fault, role) for fault in node_faults for role in ("leader", "gateway")]
        calls += [(self.interrupt_creations, role) for role in ("sequencer", "gateway")] * 2
        calls += [(self.add_sequencer,)] * 2 + [(self.overlap_faults,)]
        calls += [(self.delay_pipeline, "commands"), (self.kill_all_nodes, disks.wipe_disk)]
        self.random.shuffle(calls)
        return name_calls(calls)

    async def interrupt_creations(self, role):
        """Slow commits let a failure fall between the steps of a creation."""
        cluster = self.cluster
        for _ in range(3):
            cluster.delay_links(cluster.sequencers, cluster.sequencers, 0.04)
            await asyncio.sleep(self.random.uniform(0.5, 1))
            cluster.kill_nodes([self.random.choice(self.get_nodes(role))])
            await self.sleep_randomly(0.5)
            cluster.heal_faults()
            await self.observer.wait_for_repair()

    async def add_sequencer(self):
        """Its partitions become the homes of some owners, while another sequencer dies."""
        cluster = self.cluster
        node_id = max(cluster.sequencers) + 1
        cluster.sequencers.append(node_id)
        cluster.write_configuration(node_id)
        cluster.start_nodes([node_id])
        await self.sleep_randomly(3)
        await self.kill_peer(node_id)


class OwnerScenario(FaultScenario):
    cluster_class, faults_class = OwnerCluster, OwnerFaults
    slow_events = *SLOW_EVENTS, "owner POST 429", "owner DELETE 204"

    async def start_load(self):
        await super().start_load()
        workload = self.workload
        for teacher in [Teacher(workload, subject) for subject in OWNERS]:
            workload.start_sender(teacher.list_and_delete_arenas())
            for prefix in "first", "second":
                workload.start_sender(teacher.create_arenas(prefix))
        for uses_routers in False, True:
            workload.start_sender(
                send_expiring_commands(workload, workload.arena_ids[0], uses_routers)
            )
