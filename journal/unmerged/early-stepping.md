# Stepping a tick while the log syncs

> This entry describes code that was not merged. Its figures, names and fixes do not apply to any release.

## Problem

Across machines a tick went leader, follower, leader, simulator, router, in sequence, with a sync and
a step between. On the test hosts a hop takes about 1.3 ms and a batch of steps 1 to 2 ms. Hiding only
the step would gain too little, so the hop to the routers must overlap with the commit too. The change
was to stay only if it gained 2 ms there.

## Design

The leader pushes the ticks of an entry when it proposes it. Replicas step them and send marked frames.
A router holds those until the leader's notice says that the entry has committed. The notice usually
shares a write with the acknowledgements.

| Question | Options | Chosen, and why |
|---|---|---|
| What is in a proposed tick? Fences and scheduled commands take effect when an entry is applied. | Apply the entry to a copy of the state; predict | Predict from the applied state, for one entry at a time. At the commit the leader compares bytes, and a wrong prediction gets no notice. An API entry that is proposed just before causes one. |
| How does a replica undo a tick? | Rebuild from a checkpoint; copy the state at every tick; a restore point | A rebuild replays up to 1.5 s. A copy takes 0.1 to 0.5 ms, more than most ticks. A restore point is a copy per 5 ms of computation, with the commands since. |
| Where do those commands come from? | The leader; the replica's memory | Memory. An arena that is paused for lost quorum has no leader, and must still give a joiner a snapshot of its last committed tick. |
| When does a replica learn of the commit? | With the next proposal; at once | At once, which costs a second packet per phase. Otherwise its state would hardly ever be a committed one, and snapshots, checkpoints and restore points would each need a held variant. |
| A notice is lost. | Send every frame again at the commit; let the router ask | A router that has held a frame for 50 ms subscribes again. A second copy would double the simulators' writes. |

A replica compares commands, not entry ids. So a tick that the next leader commits unchanged, which is
the usual case when a leader dies, needs no rollback.

## Results

Nine separate hosts (2 cores for each sequencer and simulator, a bare UDP round trip of 1.6 to 3.6 ms),
client TLS, alternating runs. Student latency of 40 classrooms, in ms:

| Load | | p50 | p99 | Simulator cores |
|---|---|---|---|---|
| 740 students | Off | 18.0, 17.6, 18.0, 17.0 | 30.0, 28.4, 30.0, 28.5 | 0.8-1.0 |
| | On | 15.6, 15.3, 15.4, 15.2 | 26.2, 26.8, 26.6, 25.9 | 0.9-1.1 |
| 1,440 students and 5,500 spectators | Off | 21.2, 20.4, 19.8 | 40.3, 33.9, 32.3 | 1.3-1.5 |
| | On | 19.3, 19.1, 18.0 | 38.1, 39.9, 31.9 | 1.5-1.6 |

The first load gains 2.3 ms at p50 and 2.8 ms at p99, and its one large arena 3.1 and 4.0 ms. I measured
the second load first and nearly removed the change: it gains 1.6 ms at p50, and its p99 is that of the
routers' hosts, which were half busy and lost up to a core to other tenants.

On one machine, with a quarter of the students of `class_period.json` and 2 ms added to each sync, three
runs each: p50 14.3-14.8 to 13.0-13.4 ms, p99 23.9-24.2 to 22.7-23.6 ms, and 0.88-0.97 to 1.05-1.09 cores
for sequencers and simulators. The kernel had no `netem`, so there is no run with a delayed loopback.

The gain cannot exceed the commit time, and the price is about 15% of those roles' CPU time and a second
copy of each replica. So a leader predicts only while about four in five of its commits take 2 ms.

## At half of the full load

On 63 hosts, with about 21 arenas per partition, it loses. The runs were in the order of the rows.

| | Commit p50 / p99 | Classrooms' student p50 / p99 | Simulator cores | Stolen cores |
|---|---|---|---|---|
| On | 4.2 / 13.8 | 26.0 / 93 | 18.8 | 19 |
| Off | 3.0 / 6.9 | 24.4 / 76 | 17.7 | 13 |
| Off | 3.3 / 9.2 | 29.2 / 79 | 18.4 | 22 |
| On | 5.5 / 19.3 | 30.8 / 76 | 22.4 | 22 |

The p99s are mostly noise, but the commit takes 1.2 to 2.2 ms longer at p50 and twice as long at p99. The likely cause is
that the proposals share the leader's network queue with the append that they were meant to overlap. A slower commit also
keeps the feature on. So a partition with more than eight live arenas does not predict. The nine hosts above had 3.4 per
partition; loads between that and 21 were not measured, so eight is an estimate.

## Tests

Random faults caused a rollback in 15 of 1,500 simulation runs, since most faults also cut the leader from
the simulators. The schedule `abandoned_proposals` causes one in 58 of 100. Releasing an early frame at
once, and skipping the rollback, are planted bugs that it finds. The duration of a rollback on real
processes is not measured; by construction it is one copy and about 5 ms of steps per arena.
