"""Checks of teachers' lists, quotas and idempotency keys."""

import itertools
import math
from collections import defaultdict
from dataclasses import dataclass

from harness.owners import ARENA_QUOTA


@dataclass
class Lifetime:
    """An arena exists at least from `seen_at` to `deletion_sent_at`, and not after `deleted_at`."""

    seen_at: float = math.inf
    deletion_sent_at: float = math.inf
    deleted_at: float = math.inf

    def covers_interval(self, started_at, ended_at):
        return self.seen_at <= started_at and ended_at < self.deletion_sent_at


def collect_lifetimes(record):
    """Returns a Lifetime by owner, and then by (arena id, name)."""
    lifetimes = defaultdict(lambda: defaultdict(Lifetime))
    for request in record.owner_requests:
        for lifetime in [lifetimes[request.owner][arena] for arena in request.arenas]:
            if request.method != "DELETE":
                lifetime.seen_at = min(lifetime.seen_at, request.answered_at)
            elif request.status != 503:
                lifetime.deletion_sent_at = min(lifetime.deletion_sent_at, request.sent_at)
            if request.status in (204, 404):
                lifetime.deleted_at = min(lifetime.deleted_at, request.answered_at)
    return lifetimes


def check_lists_are_exact(record):
    lifetimes = collect_lifetimes(record)
    for request in record.owner_requests:
        if (request.method, request.status) != ("GET", 200):
            continue
        for arena, lifetime in lifetimes[request.owner].items():
            if arena not in request.arenas:
                if lifetime.covers_interval(request.sent_at, request.answered_at):
                    yield f"{request} lacks arena={arena}"
            elif lifetime.deleted_at < request.sent_at or not arena[1].startswith(request.owner):
                yield f"{request} has the deleted or foreign arena={arena}"


def list_simultaneous_arenas(record):
    for lifetimes in collect_lifetimes(record).values():
        for time in [lifetime.seen_at for lifetime in lifetimes.values()]:
            yield [arena for arena in lifetimes if lifetimes[arena].covers_interval(time, time)]


def check_quota_holds(record):
    for arenas in list_simultaneous_arenas(record):
        if len(arenas) > ARENA_QUOTA:
            yield f"arenas={arenas} exceed quota={ARENA_QUOTA}"


def check_each_key_has_one_arena(record):
    """An arena's name is its idempotency key."""
    for arenas in list_simultaneous_arenas(record):
        for first, second in itertools.combinations(arenas, 2):
            if first[1] == second[1]:
                yield f"arenas={first} and {second} have one key"
