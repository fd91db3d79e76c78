"""A student who edits one stored program in two tabs, with one attempt per request."""

import asyncio
import itertools
import json
import time

from client.http_api import send_request
from record import ProgramRequest

# Both tabs together stay below 2 changes per second.
SAVE_INTERVAL_S = 1.1


class ProgramEditor:
    def __init__(self, workload, arena_id):
        self.workload, self.record, self.arena_id = workload, workload.record, arena_id
        self.path = self.token = None

    async def start_editing(self):
        api = self.workload.api
        owner, classmate = [await api.join_arena(self.arena_id, "student") for _ in range(2)]
        await self.workload.create_session(owner).open_epoch()
        self.token, path = owner["token"], f"/v1/arenas/{self.arena_id}/programs"
        body = {"name": "Program", "language": "python", "source": "first"}
        self.path = f"{path}/{(await api.fetch_json('POST', path, body, self.token))['id']}"
        status, _ = await send_request(api.gateway_urls[0], "GET", self.path, classmate["token"])
        self.record.add_expectation("api", "a classmate reads a program", False, status == 200)
        # Whichever tab saves second in an interval has an outdated version.
        for tab_name in "first tab", "second tab":
            self.workload.start_sender(self.run_tab(tab_name))

    async def send_once(self, body=None):
        """Saves `body`, or else reads. The record has the request even if it is cancelled."""
        requests, url = self.record.program_requests, self.select_gateway()
        index, fields = len(requests), body or {}
        requests.append(
            ProgramRequest(fields.get("base_version"), fields.get("source"), time.monotonic())
        )
        method = "POST" if body else "GET"
        status, content = await send_request(url, method, self.path, self.token, body)
        response = json.loads(content) if status == 200 else {}
        requests[index] = requests[index]._replace(
            status=status,
            answered_at=time.monotonic(),
            version=response.get("version"),
            source=fields.get("source", response.get("source")),
        )
        self.record.event_counts[f"program {method} {status}"] += 1
        if status not in (None, 200, 429, 503, 504) and (method, status) != ("POST", 409):
            self.record.add_expectation("api", f"{method} {self.path}: {content!r}", 200, status)
        return requests[index]

    def select_gateway(self):
        return self.workload.random.choice(self.workload.api.gateway_urls)

    async def run_tab(self, tab_name):
        for index in itertools.count():
            version = (await self.send_once()).version
            await asyncio.sleep(SAVE_INTERVAL_S + self.workload.random.uniform(0, 0.2))
            if version:
                await self.send_once({"base_version": version, "source": f"{tab_name} {index}"})

    async def read_all_versions(self):
        """Returns the source of each version that is kept."""
        api = self.workload.api
        versions = (await api.fetch_json("GET", self.path))["versions"]
        paths = {entry["version"]: f"{self.path}?version={entry['version']}" for entry in versions}
        return {key: (await api.fetch_json("GET", path))["source"] for key, path in paths.items()}
