"""Tokens that must open nothing after a failover, a restore or a forced recovery."""

import asyncio
import contextlib

from client import messages
from client.http_api import send_request

# More than the partitions, so that a repeated arena id would occur.
NEW_ARENA_COUNT = 24
REFUSALS = "token_revoked", "not_found"
ADMISSIONS = messages.EPOCH_OPENED, messages.SNAPSHOT, messages.FRAME


async def is_websocket_refused(url, first_message):
    with contextlib.suppress(*messages.TRANSPORT_ERRORS):
        websocket = await messages.connect_websocket(url)
        try:
            async with asyncio.timeout(5):
                await websocket.send(first_message)
                while (message := await websocket.recv())[0] not in ADMISSIONS:
                    if message[0] == messages.CONNECTION_ERROR:
                        return messages.ERROR_NAMES[message[1]] in REFUSALS
        finally:
            websocket.transport.abort()
    return False


async def expect_refusal(observer, subject, token):
    """Waits until every gateway and router refuses the identity `token`."""
    api = observer.workload.api

    async def find_open_endpoints():
        refusals = {}
        for node in (await api.fetch_json("GET", "/v1/cluster"))["nodes"]:
            if node["role"] not in ("gateway", "router") or not node["is_alive"]:
                continue
            url = node["client_url"]
            if node["role"] == "gateway":
                status, _ = await send_request(url, "POST", "/v1/join", token)
                refusals[url] = status in (401, 404)
                url = f"ws{url.removeprefix('http')}/v1/commands"
                message = messages.encode_open_epoch(1, 1, 0, token)
            else:
                url, message = f"{url}/v1/view", messages.encode_subscribe(0, 0, token)
            refusals[url] = await is_websocket_refused(url, message)
        return [url for url, is_refused in refusals.items() if not is_refused]

    await observer.wait_until_resolved("revocation", f"refusal of {subject}", find_open_endpoints)
    observer.record.event_counts[f"refused {subject}"] += 1


async def try_revoked_tokens(observer):
    """Tries the newest confirmed revocation of each kind."""
    tokens = {r.kind: r.token for r in observer.record.revocations if r.is_confirmed}
    for kind, token in tokens.items():
        await expect_refusal(observer, f"revoked {kind}", token)


class LostTokens:
    """Identities of a link and an arena that the cluster is about to lose."""

    def __init__(self, observer, arena_id):
        self.observer, self.api = observer, observer.workload.api
        self.links_path = f"/v1/arenas/{arena_id}/links"

    async def create_tokens(self):
        link = await self.api.fetch_json("POST", self.links_path, {"role": "teacher"})
        self.link_id = link["id"]
        self.link_identity = await self.api.fetch_json("POST", "/v1/join", token=link["token"])
        await self.api.fetch_bytes("DELETE", f"{self.links_path}/{self.link_id}")
        arena_id = await self.api.create_arena("lost", {})
        self.arena_identity = await self.api.join_arena(arena_id, "teacher")

    async def try_tokens(self):
        """Creates links and arenas, which could take the lost ids, and tries the tokens."""
        links = (await self.api.fetch_json("GET", self.links_path))["links"]
        arenas = await self.api.list_arenas()
        new_link_id = 0
        while new_link_id < self.link_id:
            link = await self.api.fetch_json("POST", self.links_path, {"role": "spectator"})
            new_link_id = link["id"]
        for _ in range(NEW_ARENA_COUNT):
            await self.api.join_arena(await self.api.create_arena("new", {}), "spectator")
        # A forced survivor may have received either creation.
        if self.link_id not in [link["id"] for link in links]:
            await expect_refusal(self.observer, "lost link", self.link_identity["token"])
        if self.arena_identity["arena_id"] not in [arena["id"] for arena in arenas]:
            await expect_refusal(self.observer, "lost arena", self.arena_identity["token"])
