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

## Measured together

`class_period --tls`, cut to 20 s with 10 s of warm-up, on 32 virtual cores. Three rounds, each in the order of the
rows. The host was shared: the virtual CPUs waited 55 to 105 s for it in each run of 25 s, so every latency is far above an
idle machine's, and 0.1.0's own p99 is 23 to 25 ms there. All runs passed their checks.

| Version and routers | Gateway and router cores | Student p99, busy arena, ms | Its spectators' p99, ms |
|---|---|---|---|
| 0.1.0, 2 routers of 6 loops | 8.13, 8.48, 8.61 | 68, 57, 40 | 247, 412, 147 |
| New, the same | 7.33, 7.84, 7.94 | 76, 61, 46 | 352, 261, 196 |
| New, without the standby | 7.22, 7.17, 7.30 | 27, 47, 30 | 94, 130, 97 |
| New, 10 routers of 1 loop | 7.25, 7.59, 7.58 | 25, 41, 30 | 95, 156, 101 |
| New, 4 routers of 2 loops | 7.03, 7.25, 7.58 | 48, 36, 30 | 375, 247, 130 |

- One connection, pacing and the new TLS records together save about 14% of the cores. I had expected 40%. The first two
  were not measured alone; [TLS](tls-records.md) alone saved about 15% of the routers' cores in another run, which leaves
  little for them. On a host this short of CPU, the old pacer probably ran at its longest cycle already.
- My guess that hand-offs between a router's loops take the cores was wrong: routers of one loop have none, and cost
  the same. They do have the better latency.
- 7.2 cores for about 320,000 writes and 31,000 reads per second is 20 us each, twice the prototypes' 9 to 11 us. That
  difference is the next thing to explain.
- The standby gives the gain in latency back. In all three rounds it was worse than without, and a little worse than
  0.1.0. The likely cause is that a client cannot tell a late server from a lost packet, and answers both with more work
  for the servers. It stays on because it gains 40 to 65 ms on lossy links ([two-paths](two-paths.md)). A router that is
  late should decline redundancy; that is not built.
