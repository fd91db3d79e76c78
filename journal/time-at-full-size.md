# Where the time goes at full size

[The table of 0.5.0](#050-beside-040-on-the-same-machines) follows that of the first run.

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
2. At full size, on one cluster: what do the changes since 0.4.0 gain, and what breaks first above the full load?

## Half the size: the untraced part

9d121870 with five members, on 56 hosts: p50 / p99 25 / 114 ms in classrooms and 33 / 174 in busy arenas, against a limit of 18 / 34. One command in 40 was traced.

My guess was commands that are sent again after an epoch ends. That was wrong: only 0.04% of the slowest 1% were. **87% of them came from one edge host that lost 5 of its 8 cores,**
and 12% from the next two. Students on hosts that lost under 0.8 cores had 22 / 54 ms. The untraced time is on the student's own host, before the router reads a command and after it writes a frame.

With five members the commit's p99 was 20 ms, against 41 with three on the first machines. It follows the leader's own noise: 6 to 9 ms on quiet leaders, 14 to 34 on those that lost 0.7 cores or more.
The routers' kernel time is a flat profile of TCP sends, with the loopback's receive path: 15 us per write in all.

A second run, of 6ab4b71c on other hosts, had 30 / 120 and 32 / 104 ms against a limit of 20 / 39. Simulators took 28 cores instead of 34, but the commit's p99 was 41 ms.
Runs on different hosts therefore show counts, and not latencies.

## 0.5.0 beside 0.4.0, on the same machines

e6eec04f, and then 1a665cb1, on one set of 110 hosts as in the first run. Each is one run of 92.7 million commands, without a violation or a refusal. These hosts were noisier than the first,
and **noisier for 0.4.0 than for 0.5.0, so part of the difference is not the code's.** Routers have three viewer loops. Unless a row says otherwise, it covers seconds 45 to 78.

| | 0.5.0 | 0.4.0 |
|---|---|---|
| Stolen cores, of 780; UDP round trip p50 / p99 | 125; 4.6 / 40 ms | 157; 6.0 / 49 ms |
| Limit, p50 / p99 | 22 / 45 ms | 25 / 54 ms |
| All students, p50 / p99; ratio to the limit | 33 / 170 ms; 1.5 / **3.8** | 44 / 207 ms; 1.8 / 3.8 |
| Students whose host lost under 0.8 cores (40% and 30% of all) | 29 / 77 ms; 1.3 / 1.7 | 34 / 110 ms; 1.4 / 2.0 |
| Whole run outside faults: classrooms; busy arenas | 34 / 161; 42 / 236 ms | 51 / 205; 57 / 325 ms |
| Ticks/s of the slowest arena | 58.3 | 52.7 |
| Evictions; changes of a partition's members, in five minutes | 12; 11 | 199; 90 |
| The controller's moves | 6 in this period, then 1 in the next 110 s | About 24 a minute throughout |
| Failures of a leader that followers reported | 0 | 4 |
| A sequencer and a simulator die: a student's longest gap | 561 ms | 425 ms |
| 39,000 viewers lose their routers: the longest gap; other students' p99 | 2.8 s; 281 ms | 3.8 s; 342 ms |

The report's `recovery_s` (23 to 52 s) means nothing here, because any command over 100 ms prolongs it. The longest gaps include the worst hosts' stalls too.

| Age of a tick in ms, 0.5.0 | p50 | p99 (0.4.0) | The p99 of the median host | 90% of hosts | The last host | Why the last were last |
|---|---|---|---|---|---|---|
| Proposed | 0.4 | 12 (14) | 6 | 29 | 33 | Main loops at 0.44 to 0.63, on hosts that lost 0.7-1.0 of 4 cores |
| Committed | 8 | 41 (49) | 25 | 66 | 82 | The same leaders; a sync's p99 was 10 |
| Received by a simulator | 14 | 57 (98) | 49 | 66 | 82 | Waiting for the commit; the last lost 4.1 of 8 cores |
| Published | 16 | 82 (over 2,000) | 57 | 115 | 164 | Slower machines: 1.5-4.1 cores taken. The other two replicas mask them |
| Verified by a router | 25 | 66 (98) | 66 | 82 | 164 | Slower machines: 2.9-3.3 cores taken |
| Written to a student | 25 | 82 (115) | 66 | 98 | 131 | Slower machines: 2.4-5.1 cores taken |

| Cores, 0.5.0 (0.4.0) | Computing | In the kernel, mostly sending | Threads waiting for a core | Roofline |
|---|---|---|---|---|
| Routers | 26 (26) | 74 (79) | 34 (47) | About 33 |
| Simulators | 53 (70) | 4.5 (4.9) | 34 (76) | About 30 |
| Sequencers | 8.7 (7.4) | 5.1 (4.7) | 6 (6) | |
| Gateways | 1.2 (1.3) | 0.7 (0.7) | 5 (6) | |
| All servers: 173 (193) | 88 (105) | 84 (89) | 79 (135) | 120 is the target |

Of all 780 cores, 135 computed, 204 were in the kernel, 6 waited for a disk, 125 were stolen and 308 were idle. Simulators grow to 73 (89) cores by second 160, as joints accumulate.

## Beyond the full load

On the same machines, 700 further classrooms arrived at each of seconds 50, 80 and 110. There was no violation in 109 million commands.

| Arenas offered | Commands/s saved | Student p50 / p99 | Simulators' cores, running and waiting | What happened |
|---|---|---|---|---|
| 2,000 | 544,000 | 36 / 318 ms | | A noisier period than above |
| 2,700 | 704,000 | 48 / 350 ms | | All admitted |
| 3,400 | 865,000 | 69 / 377 ms | 89 and 80 | All admitted, and then some of the newest were shed |
| 4,100 | 795,000 | 62 / 465 ms | 92 and 90 | Most of the last 700 waited, and were refused as `overloaded` |

The simulators are the first limit, and admission held the load there, but [too late](bugs/simulators/bug-admission-ignores-stolen-time.md) for the running classes' latency.

## What stands in the way

1. **The student's own host.** Four edge hosts lost over half of their cores and had 66% of the slowest 1%. On the worst, the median command took 114 ms. A command and its frame pass through
   the generator, a viewer loop, the verifying loop and the tunnel there, twice each, and a quorum masks none of them. The product's remedy is to evict that router, which pinning forbids, and it would leave the
   client on that host. The limit ignores this, since it draws each hop from all hosts. A fair test of the target needs clients and routers on hosts that keep their cores.
2. **The leader's main loop.** It is a single thread that also follows 16 partitions. The controller's five hosts take no arenas, so the other 20 loops ran at 0.36 to 0.63 of a core, and the worst
   proposed a tick 29 to 33 ms late at p99. One reached the admission limit of 0.6, which ends all marks, so **leaders did not avoid noisy sequencers in this run.** More sequencers, or applying
   followers' entries on another thread, are the next steps; neither was tried.
3. **One `send` per student and tick.** It takes about 10 us on these machines against the roofline's 5, and the rest of the routers' profile is flat ([router-wake-ups](router-wake-ups.md)). 120 cores need fewer writes or a faster kernel path.
4. **The stepper.** No function has over 14% of a replica's tick ([engine-speed](engine-speed.md)).
