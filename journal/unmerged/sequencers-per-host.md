# Using all cores of a sequencer host

> This entry describes code that was not merged. Its figures, names and fixes do not apply to any release.

## Problem

One event loop runs all partitions of a node. The full load took 24 sequencer hosts, at half a core each.

## Designs

| Design | Cost |
|---|---|
| One node id, with partitions divided among threads and links on one thread | Two more hand-offs for every message, when wake-ups are already the largest cost (tick-phases). The links' thread is the next limit |
| One node id, with a link and a WAL per thread | Every role must address threads. Failure detection, restart markers and the WAL's replay become per thread, and a change of the thread count must move logs between WALs |
| One process that hosts several complete nodes | The same runtime structure as the next one, plus derived ids, ports and certificate names, and a crash ends all of them |
| **Several nodes per host** | Each node already is a shard that runs a tick to completion. Recovery, markers and stored data do not change. Operators see more nodes, and each has its own syncs |

Only the last was built; the others are estimates.

## The one new rule

Zones were a preference. With three hosts of four nodes each, the controller would have replaced a dead
host's members after 60 s by nodes of the other two, and one further host would then have held a
majority. It could also have created partitions before the third host had registered. So two members of a
partition never share the host of their peer address, and a member stays missing instead. A drain counts hosts.

A cluster on one machine needs the opposite. A `host` key would have been unsafe when forgotten, so the
limit follows from the configuration: the replication factor divided by the number of hosts in
`cluster.controllers`, rounded up. That is 1 for everything that `init` generates.

A member that moves between two nodes of one host is in the old and the new voter set once each, so a lost
host still damages a minority of both. The simulation's `host_loss` schedule wipes whole hosts, and its disk
budget counts hosts. Without the rule, 7 of 12 seeds fail.

## Measurements

`tickarena-bench sequencer --sequencer-cores 12 --duration-s 6`: three hosts' sequencers on 12 CPUs and one
virtual disk, with 270 commands/s per arena. Every host holds a member of every partition, so each logs the
whole rate. "Before" lacks the changes of tick-phases and the plain arrays of
sequencer-cost. Two series, the first with 22 s of stolen CPU time.

| Commands/s | Nodes per host | Cores | Commit p50, ms | Commit p99, ms |
|---|---|---|---|---|
| 270,000 | 1, before | 2.18, 1.95 | 1.05, 0.98 | 2.7, 4.0 |
| 270,000 | 1 | 2.16, 1.27 | 1.26, 0.74 | 7.4, 2.8 |
| 405,000 | 1, before | 2.60 | 1.05 | 5.8 |
| 405,000 | 1 | 2.42 | 1.08 | 10.7 |
| 540,000 | 1, before | 4.34 | 3.42 | 24.8 |
| 540,000 | 1 | A leader changed, which ends the run | | |
| 540,000 | 2 | 3.58, 3.32 | 1.09, 1.00 | 6.8, 7.7 |
| 810,000 | 3 | 6.20 | 2.06 | 15.7 |
| 810,000 | 4 | 6.20 | 1.22 | 23.2 |

One node saturates between 405,000 and 540,000 commands/s, and four hold 810,000 at the same median. The tail
grows with the rate in either case; by calculation the shared disk takes 110 MB/s of WAL there, but I did not isolate
that. A mock gateway sends one batch per leader every 2 ms over loopback. Between hosts, packets from many
routers cost far more, so the sizing rule per node stays until that is measured.

With the snapshots spaced (bulk-proposals), two nodes per host took 540,000 commands/s on 3.64
cores, with a commit p99 of 3.3 ms, in one run without stolen time. In one with 78 s of it, admission stopped at 1,680
of the 2,000 arenas.

`init` defaults to one node per host: it does not know the hosts' cores, and each node adds phases.
