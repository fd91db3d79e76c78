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
