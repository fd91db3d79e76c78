# Commands on the router's connection, and pacing by the latency target

## Problem

Sockets toward clients took 80% of the server cores. A student had two connections, so each command cost a
read, a write for its acknowledgement, and a bare TCP acknowledgement in each direction. Spectators were
written as often as idle CPU allowed, which no target needs.

## Where the relay runs

The design asked for an edge node that hosts a gateway and a router on one set of event loops.

| Option | Verdict |
|---|---|
| A fifth node role with both halves | About 60 sites select nodes by role, and `status`, `drain`, alerts and 43 test files name gateways and routers. It also puts joins, static files and exports back beside the command path, which then needs a loop and peer links of its own. Not built |
| Two nodes in one process, with the router's loops posting to the gateway's | Every command would cross the API's thread. Not built |
| The relay as a library that both roles run | Chosen. A router already has links to every sequencer and the token keys |

So a router is the edge of that design, and a gateway keeps HTTP and the command sockets of older clients.
No configuration changes. What is lost is one process and one port fewer per host.

Each viewer loop has a `CommandRelay`. `SessionLinks`, on the loop that owns the peer links, routes responses
by handle modulo the number of relays. With one loop the calls are direct. A relay learns of a new leader
by a posted task, so it may still send to the old one. That is safe for the reason that a reset link always
was: a handle is valid only on the link that opened it.

An acknowledgement waits for its tick's frame only if the viewer's cursor has not passed that tick, and for at
most 12 ms. The deadlines are in a queue that is pruned before the timer is set, so a met deadline wakes nothing.

A failed session must not take the view with it, since a student in a full arena could always watch. Hence
`SessionError`. The relay keeps the connection's rate bucket after such an error; otherwise a client could
have tokens verified without limit.

## Pacing

A spectator's latency is the wait for the tick (0 to 16.7 ms), about 4 ms to the router, and the wait for its
write (0 to one cycle). A cycle of 76 ms puts the p99 near 92 ms by calculation, and is 13 writes per second.

My first plan was a constant cycle in the existing pacer. But that pacer covered all spectators of a loop, so
the two parents who watch a classroom would have been delayed by another arena's crowd. Large audiences
therefore have their own queue. Blocked viewers are left out of the count: they take no writes, and counting
them shortens everybody else's cycle. A viewer that has waited for a whole cycle is written whatever the
schedule says, so a count that is out of date costs CPU and not latency.

Six router tests expected audiences of hundreds to hold one of the two newest ticks. They now allow five ticks
for audiences of 128 or more, and one as before for the others.
