"""Tokens that must open nothing after a failover, a restore or a forced recovery."""

import asyncio
import contextlib
import functools
import math

from client import messages
from client.http_api import send_request, sign_token
from harness.cluster import CLUSTER_ID

# More than the partitions, so that a repeated arena id would occur.
NEW_ARENA_COUNT = 24
ADMISSIONS = messages.EPOCH_OPENED, messages.SNAPSHOT, messages.FRAME
# The HTTP statuses and ConnectionErrors that refuse each kind of token.
REVOKED_REFUSALS = 401, 404, "token_revoked", "not_found"
OTHER_CLUSTER_REFUSALS = 401, "unauthenticated"
OTHER_ARENA_REFUSALS = 401, 403


async def try_websocket(url, first_message):
    """Returns "accepted", the name of the ConnectionError, or None without a response."""
    with contextlib.suppress(*messages.TRANSPORT_ERRORS):
        websocket = await messages.connect_websocket(url)
        try:
            async with asyncio.timeout(5):
                await websocket.send(first_message)
                while (message := await websocket.recv())[0] not in ADMISSIONS:
                    if message[0] == messages.CONNECTION_ERROR:
                        return messages.ERROR_NAMES[message[1]]
                return "accepted"
        finally:
            websocket.transport.abort()
    return None


async def try_request(*request):
    """Returns "accepted", the status of an error, or None without a response."""
    status, _ = await send_request(*request)
    return "accepted" if status in (200, 201, 204) else status


class StaleTokens:
    def __init__(self, observer):
        self.observer, self.record, self.api = observer, observer.record, observer.workload.api
        # The description of each token of a link or an arena that the cluster has lost.
        self.lost_tokens = {}
        # The (token, endpoint) pairs with a refusal, which no later fault may take back.
        self.refused_uses = set()
        self.teacher = None

    async def expect_refusals(self, subject, token, attempts, refusals):
        """Repeats each coroutine function of `attempts`, by endpoint, until it is refused.

        Only a revocation may take time to reach an endpoint, and only once.
        """

        async def find_open_endpoints():
            results = dict(zip(attempts, await asyncio.gather(*(f() for f in attempts.values()))))
            for endpoint, result in results.items():
                may_lag = (
                    refusals == REVOKED_REFUSALS and (token, endpoint) not in self.refused_uses
                )
                if result in refusals:
                    self.refused_uses.add((token, endpoint))
                    del attempts[endpoint]
                elif result == "accepted" and not may_lag:
                    use = f"{subject} at {endpoint} after fault={self.observer.fault_name}"
                    self.record.add_expectation("revocation", use, "refused", result)
                    del attempts[endpoint]
            return {endpoint: results[endpoint] for endpoint in attempts}

        await self.observer.wait_until_resolved(
            "revocation", f"refusal of {subject}", find_open_endpoints
        )
        self.record.event_counts[f"refused {subject}"] += 1

    async def try_on_all_nodes(self, subject, token, refusals=REVOKED_REFUSALS):
        attempts = {}
        for node in (await self.api.fetch_json("GET", "/v1/cluster"))["nodes"]:
            if node["role"] not in ("gateway", "router") or not node["is_alive"]:
                continue
            url = node["client_url"]
            if node["role"] == "gateway":
                attempts[url] = functools.partial(try_request, url, "POST", "/v1/join", token)
                url = f"ws{url.removeprefix('http')}/v1/commands"
                message = messages.encode_open_epoch(1, 1, 0, token)
            else:
                url, message = f"{url}/v1/view", messages.encode_subscribe(0, 0, token)
            attempts[url] = functools.partial(try_websocket, url, message)
        await self.expect_refusals(subject, token, attempts, refusals)

    async def try_on_other_arenas(self, token, arena_ids):
        """The teacher's `token` is of none of `arena_ids`."""
        requests = ("POST", "join", None), ("GET", "history", None)
        attempts = {}
        for arena_id in arena_ids:
            for method, name, body in (*requests, ("POST", "actions", {"action": "reset"})):
                url = self.observer.workload.random.choice(self.api.gateway_urls)
                path = f"/v1/arenas/{arena_id}/{name}"
                attempts[path] = functools.partial(try_request, url, method, path, token, body)
            await self.expect_refusals("other arena", token, attempts, OTHER_ARENA_REFUSALS)

    async def try_tokens(self, answered_before=math.inf):
        """Tries the first and last revocation of each kind, and all lost and foreign tokens.

        Only revocations before `answered_before` count: a backup holds no later one.
        """
        workload = self.observer.workload
        tokens = dict(self.lost_tokens)
        revocations = [
            r for r in self.record.revocations if r.is_confirmed and r.answered_at < answered_before
        ]
        for ordered in revocations, reversed(revocations):
            tokens |= {t: f"revoked {k}" for k, t in {r.kind: r.token for r in ordered}.items()}
        await asyncio.gather(*(self.try_on_all_nodes(tokens[token], token) for token in tokens))

        arena_id, *other_ids = workload.arena_ids
        claims = {"role": "teacher", "arena": arena_id, "sub": "eve"}
        for key, audience in (b"k" * 32, CLUSTER_ID), (workload.cluster.token_key, "other"):
            token = sign_token(key, aud=audience, **claims)
            await self.try_on_all_nodes("other cluster", token, OTHER_CLUSTER_REFUSALS)
        self.teacher = self.teacher or await self.api.join_arena(arena_id, "teacher")
        # The token still opens its own arena, so the refusals are not for another reason.
        await self.api.fetch_json("POST", "/v1/join", token=self.teacher["token"])
        await self.try_on_other_arenas(self.teacher["token"], other_ids)


class LostTokens:
    """Identities of links and of an arena that the cluster is about to lose."""

    def __init__(self, stale_tokens, arena_id):
        self.stale_tokens, self.api = stale_tokens, stale_tokens.api
        self.links_path = f"/v1/arenas/{arena_id}/links"
        self.tokens_by_link_id = {}

    async def create_tokens(self):
        """The second link is revoked, and the first is not."""
        for _ in range(2):
            link = await self.api.fetch_json("POST", self.links_path, {"role": "teacher"})
            identity = await self.api.fetch_json("POST", "/v1/join", token=link["token"])
            self.tokens_by_link_id[link["id"]] = identity["token"]
        await self.api.fetch_bytes("DELETE", f"{self.links_path}/{link['id']}")
        arena_id = await self.api.create_arena("lost", {})
        self.arena_identity = await self.api.join_arena(arena_id, "teacher")

    async def reuse_ids(self):
        """Creates links and arenas, which could take the lost ids, and registers the tokens."""
        links = (await self.api.fetch_json("GET", self.links_path))["links"]
        arenas = await self.api.list_arenas()
        new_link_id, lost_tokens = 0, self.stale_tokens.lost_tokens
        while new_link_id < max(self.tokens_by_link_id):
            link = await self.api.fetch_json("POST", self.links_path, {"role": "spectator"})
            new_link_id = link["id"]
        new_ids = [await self.api.create_arena("new", {}) for _ in range(NEW_ARENA_COUNT)]
        for arena_id in new_ids:
            await self.api.join_arena(arena_id, "spectator")
        arena_id, token = self.arena_identity["arena_id"], self.arena_identity["token"]
        await self.stale_tokens.try_on_other_arenas(token, new_ids)
        # A forced survivor may have received any of the creations.
        for link_id in self.tokens_by_link_id.keys() - {link["id"] for link in links}:
            lost_tokens[self.tokens_by_link_id[link_id]] = "lost link"
        if arena_id not in [arena["id"] for arena in arenas]:
            cluster = self.stale_tokens.observer.workload.cluster
            sign_in_token = cluster.sign_token(role="teacher", arena=arena_id, sub="lost")
            lost_tokens |= dict.fromkeys((token, sign_in_token), "lost arena")
