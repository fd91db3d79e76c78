# Router design

## Problem

A TCP write costs about 10 us, so a core makes about 1,650 per tick. Students must be written within
a millisecond or so of a tick, 20,000 spectators on four cores need four ticks per write, and a
reconnect surge must not disturb either. None of it may need tuning.

## Scheduling: queues instead of a controller

I considered measuring the loop's utilization and choosing a number of ticks per write with phases.
That needs a controller, hysteresis and a rule for arenas of different sizes. Instead a viewer that
has the newest tick sits in its arena's list; a new frame splices that whole list onto the loop's
queue in constant time; and a write sends everything the viewer lacks. With spare CPU the queue
drains within the tick. Without, it becomes a round robin whose period is the time for one write
each, which is the staggered batching, with the lowest latency that the CPU allows. Priorities are
the order in which queues are served.

The catch is that a saturated loop has no idle time for joiners to use. So joiners go before
spectators that have waited under three ticks, and after the others.

## Decoding is off the live path

Two identical frames are already verified, so the router releases them without decoding. The view is
needed only for snapshots. It advances 30 ticks at a time on a worker thread, which also keeps the
2 ms of a 5,000-body snapshot off the loop that verifies. A side effect: the ring is independent of the
view, so a router that has just opened an arena holds the replicas' last 2 s and can resume the viewers
of a crashed router before any snapshot has arrived.

## Gaps

Releasing the first matching pair at once has a trap: if A and B differ at tick n only in a command
result and agree again at n + 1, then n + 1 can match before the slower C has decided n. The
verifier therefore holds a later match for 200 ms before it declares a gap.

## Second tier

A second-tier router could trust one upstream router and fail over. Treating three upstream routers
as replicas needed no new logic, has no failover, and covers corruption in an upstream router's
memory. It costs three times the bytes between routers, which is 2 KB per tick. The tiers follow
from the rendezvous order that gateways already use, and a router only subscribes to routers ranked
before it, so inconsistent maps cannot form a cycle.
