# Where the time goes at full size

`full_scale.json` on 1a665cb1: 2,000 arenas, 540,000 commands/s and 270,000 viewers, with TLS. It ran on 110 virtual machines with 780 cores: 25 sequencers of 4 cores,
15 simulators of 8, and 70 edge hosts of 8, each with a gateway, a router and generators that were pinned to it. The machines share hardware with other tenants, and their
traffic passes through tunnels. This is one run, which had no violation and refused 2 of 92.7 million commands. The tables cover its seconds 45 to 78, without a fault.

## A student's command

| | Typical (p50) | Slowest 1% (p99) |
|---|---|---|
| Limit | 18 ms | 34 ms |
| Measured, in the two groups of arenas | 26-29 ms | 118-143 ms |
| Ratio | 1.5 | About 4 |

The limit adds the wait for the tick, a hop to the leader, the round trip to the faster of two followers, a sync of 0.8 ms, and the second of three paths through a simulator.
Each hop is an independent draw from 69,000 UDP round trips of the same run (p50 3.1 ms, p99 26 ms). Real stalls are correlated, so the limit is optimistic.

## Phases

| Age of a tick in ms, when it is | p50 | p99 | The p99 of the median host | 90% of hosts | The last host | Why the last were last |
|---|---|---|---|---|---|---|
| Proposed | 0.2 | 6 | 2 | 12 | 25 | Slower machines: other tenants took 0.6-1.5 of their 4 cores |
| Committed | 3.6 | 41 | 14 | 57 | 82 | Two of those, and a quiet leader that waited for both as its followers. A sync's p99 was 6 ms |
| Received by a simulator | 8.2 | 57 | 57 | 66 | 82 | Waiting for the commit |
| Published | 10 | 98 | 66 | 2,097 | 2,097 | Probably replicas that were being moved, for which no router waits |
| Verified by a router | 14 | 66 | 66 | 82 | 197 | Slower machines: 2.1-3.6 of 8 cores taken |
| Written to a student | 14 | 82 | 66 | 82 | 328 | Slower machines: 1.5-2.8 of 8 cores taken |

The commit adds the most to the tail. These phases and the wait for the tick explain about 99 ms. The other 20 to 45 ms are not traced; they include the hops to the leader and back, and
commands that were sent again after an epoch ended. The 33 s had 10 elections and 8,421 ended epochs, and five minutes of logs had 83 evictions and 109 partition moves.
The lag of a node's event loop follows its stolen time (r = 0.93 to 0.97).

## What the cores did

| Cores | Computing | In the kernel, mostly sending | Threads waiting for a core | Roofline |
|---|---|---|---|---|
| Routers | 23 | 69 | 24 | About 33: 6.5 million writes/s at 5 us |
| Simulators | 51 | 4 | 34 | About 30: 360,000 ticks/s at 82 us |
| Sequencers | 6 | 4 | 4 | |
| Gateways | 1 | 1 | 2 | |
| All servers | 80 | 78 | 64 | |

Of all 780 cores, with generators and tunnels, 121 computed, 190 were in the kernel, 5 waited for a disk, 95 were stolen, and 367 were idle between ticks.

So the machines mostly wait, for the few that lose CPU time, and the control loops answer that noise with evictions, moves and elections that do not settle. Coordination comes
first: mask slow nodes instead of moving their work. The routers' writes are the largest cost.

## Questions for further runs, written before them

`noisy_hosts.json` reproduces these ages on one machine (p99 of 40 ms when committed, 55 when received and 78 when written), but its stalls are a model.

1. At half the size, the smallest with over 64 nodes and shared hardware: where are the untraced 20 to 45 ms, by command, and what do five members change?
   Which host, the student's or the leader's, decides a slow command? What do the routers' 69 cores in the kernel do?
2. At full size, on one cluster: what do this round's changes gain, and what breaks first above the full load?
