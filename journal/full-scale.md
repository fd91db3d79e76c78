# The full load on separate machines

## Problem

`full_scale.json` has 270,000 viewers and 540,000 commands/s for 180 s. The benchmark could not check
such a run: one host had to load about 5 GB of records and replay 22 million ticks. And the tunnels
between the test hosts carry only about 1,500 viewers per host.

## The benchmark

| Option | Verdict |
|---|---|
| Stream all records through one host, arena by arena | About 450 s of replay on 8 cores for each run, by my estimate, with the cluster waiting |
| Each host checks its own blocks against the log | Spectator latency and `missed_stale` need all clients of an arena together |
| Keep a class on one host, check it there, and merge only the large audiences | Chosen. The full run is checked in about 100 s. |

Generators run beside a gateway and routers and are pinned to them. That replaces the cluster's router
choice, which is therefore measured only on one machine.

## What the runs showed, in order

| Run | Student p99 | What I learned |
|---|---|---|
| 1/8, 5 edge hosts, 3 sequencers of 2 cores | 91 to 119 ms; 55 ms without spectators | Edge hosts were 90% busy, and a packet between hosts costs over 100 us (journal/neighborhoods.md) |
| 1/4, 14 edge hosts, 3 sequencers | 48 to 57 ms | Holding commands halves the leaders' packets (journal/command-batching.md) |
| The same hosts, 126 students | 26 ms | The floor of this network |
| 1/4 without spectators, 3 sequencers | 41 ms | Their main threads were 73% busy |
| The same with 6 sequencers | 30 ms | Hence the sizing rule of 25,000 commands/s per sequencer |
| 1/4, nodes and generators pinned to 4 cores each | 57 to 71 ms | Worse: the router's spectators starved the gateway. I had expected isolation to help. |
| All, 100 hosts, large audiences on their own hosts | 44 ms | No violation at the first attempt; 199 server cores |
| The same with both faults | 50 to 51 ms | 70,000 displaced viewers took 14 s, with 23,650 resyncs (journal/reconnect-surges.md has the fix) |
| All, 114 hosts, 180 s, commit 2884989 | 50 to 60 ms | 60,375 displaced viewers took 1.2 s, with no resync |

## Violations that were the clocks

One run at 1/4 reported 175 `missed_stale` violations; the five that it described were 0.2 to 3 ms over
the 250 ms. That check compares times of different hosts. I measured the hosts' wall clocks with UDP
probes: they were up to 39 ms apart. With each host's start time corrected by its offset, and the check
unchanged, no later run had one.

## Readiness flapped

While timing a sequencer's replacement I polled `/v1/cluster/redundancy`. It turned false 10 times in
90 s without a fault. I guessed that followers were fetching checkpoints; those were already excluded. A
member counted each history segment that it was writing itself as missing. The controller makes no moves
while a member is degraded, so a large cluster would rarely have rebalanced. After the fix there was no
such interval in the same run.

## Why latency grows with the cluster

Cores per command are level from 1/8 to the full load, yet the student p99 goes from 31 to 60 ms. I did
not isolate the cause. On sequencers with nearly the same load each (0.47 and 0.55 cores), the p99 of a
WAL sync, which involves no other node, went from 3.6 to 6.1 ms, and that of a timer from 1.5 to 3.6 ms.
Stolen CPU time went from 5 to 31 cores. So part of it is contention for the physical machines, much of
it probably from this run's own 816 virtual cores. Packets per sequencer also rose from 12,000 to
16,000 a second. One run at 1/8 shows how much a single host matters: it lost 3 of its 8 cores, and the
classrooms' p99 was 95 ms, against 30 to 34 ms in three other runs of that load.

The next design to try sends frames to routers while the log syncs, and releases them on a commit
notice from the leader. It would remove one hop and the step from the path, about 4 ms on this network,
but simulators would have to undo a tick after a change of leader.

## Release 0.4.0

On one machine, `school_day` and `full_arenas` saturate the 32 cores, of which the generators take a quarter, so their tails say
nothing about a cluster with room. Two questions need separate machines:

1. Does `full_scale` hold with TLS and its faults on 120 server cores, and at which p99? It is also the first run of admission, eviction
   and links on demand on hosts whose speeds differ.
2. Do 50,000 displaced viewers return within 2 s without delaying other students?

The first cluster has 14 hosts for an eighth of the load. The full load follows only if that leaves the questions open.

### Runs

Three sequencers of 4 cores, and 3 simulator hosts and 8 edge hosts of 8 cores, with client TLS and mutual TLS. Each edge host had a gateway, two routers
and a generator; two of them served the large audience. The third run had five such hosts, 3 busy arenas of 17,000 spectators, 96 classrooms and only the
router fault. Each host probed the next by UDP 20 times a second. No run had a violation, in 31 million commands and 1.3 billion frames.

| | An eighth, f1faba86 | An eighth, 61d9880c | Surge, 61d9880c |
|---|---|---|---|
| Bare round trip, median host's p50 | 6.0 ms | 2.8 ms | 2.6 ms |
| Its p99 on the best, median and worst host | 22, 57, 311 ms | 6, 11, 52 ms | 6, 16, 44 ms |
| Stolen cores | 10.7 of 100 | 5.9 of 100 | 15.8 of 124 |
| Cores of sequencers, simulators, routers and gateways | 1.5, 9.1, 15.5 | 1.3, 7.9, 14.0 | 1.1, 5.8, 16.7 |
| Student p50, busy / classrooms | 51 / 42 ms | 29 / 21 ms | 31 / 28 ms |
| Steady student p99 | 151 / 269 ms | 354 / 181 ms | 154 / 130 ms |
| The generators' own lateness, p99 | 10 ms | 38 ms | 26 ms |
| A sequencer and a simulator killed: a student's gap | 267 ms | 569 ms | |
| Routers killed: displaced viewers, recovery | 13,225; a gap of 17.9 s | 540; 0.5 s | 33,742; 3.5 s |
| Refused outside the faults | 4, so the run failed | 0 | 0 |

Two runs had a mistake of mine. In the first, the router URLs lacked `?pinned=true`, so routers balanced spectators across the tunnels all the time. That
overloaded them, and slow links were taken for cuts 790 times. In the second, pinned spectators all chose a host's first router, and I killed the other.

1. **Not on 120 cores of these hosts.** An eighth takes 23 cores, so all would take about 185 (0.1.0 took 27 and 211, without client TLS). The p99 is not the product's:
   single hosts lost half of their CPU time for seconds, and their generators were late by more than the target. Eviction named those hosts' routers, but pinned students cannot leave
   their host. The full load would add no answer, and was not run.
2. **No:** 33,742 TLS viewers took 3.5 s, and 4,882 needed a snapshot. Other students' p99 was 115 ms meanwhile, against 130 to 154 ms outside the fault.
   The generator's share of a handshake is twice the router's, on the same cores.
