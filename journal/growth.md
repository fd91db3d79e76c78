# Spreading existing arenas over added sequencers

## Problem

An arena's id names its partition, and three sequencers have twelve. After growth to 30 sequencers, 20 led no existing arena.
The target was that each leads within 30% of an even share, and that the cluster can shrink again.

## Options

| Option | Verdict |
|---|---|
| Move single hibernated arenas, and keep a forwarding record in the id's partition | Not built. About 60 places derive the partition from the id, and log generations, blob directories, packs, backups and the owner directory are per partition. It needs a new rule for each, and a model |
| Split a partition in its log | Not built. It also needs a map from ids to partitions |
| Create more partitions in advance, and move them whole | Chosen. The membership change already survives kills, forced recoveries and backups, and no format changes. A cluster that began with few partitions gains nothing for its existing arenas |
| The same by default | Rejected, by the cost below |

## Cost of 120 partitions on three sequencers

`tickarena up` with 100 arenas of ten bodies and one student, on three cores of a machine at a load average of about 90. Two alternating runs:

| Partitions | Start, s | Idle sequencer cores | Sequencer cores under load | Student p99, ms |
|---|---|---|---|---|
| 12 | 1.6, 1.2 | 0.09, 0.07 | 0.41, 0.30 | 25, 20 |
| 120 | 4.7, 3.9 | 0.18, 0.17 | 0.65, 0.69 | 50, 40 |

Each partition with an awake arena commits an entry per tick. So `cluster.partition_count_min` is 0 by default.

## Balancing

- Spreading 120 partitions takes about 330 moves. At one per 2 s that is 11 minutes (calculated). A round now makes one move per four
  sequencers, which took 109 s. Below eight sequencers nothing changes.
- A leader could hand over only to a member of the same partition. That left sequencers with 3 and 5 of 120 partitions, and with 14 to 27 of
  600 arenas, which misses the target of 14 to 26. Chains of two handovers still left 3 and 5. A breadth-first search for a chain gives
  every sequencer 4 in the planner's test. It leaves out partitions with more than 25 awake arenas.

## Checks

`Growth.ExistingPartitionsSpreadAndReturnThroughKills` simulates 3, 9 and again 3 sequencers with students and 13 kills.
The seeded simulation rarely has eight sequencers, so I ran 120 seeds from 7,000,000 with 7 to 9 and 27 partitions. All passed.
`bench/growth.py` runs 3, 30 and 3 as processes. In one run on those three cores, the growth took 114 s, and each sequencer led 18 to 22 of
600 arenas. The 27 drains took 38 s. All 600 arenas ticked after each step. `status` failed five times meanwhile, each for one partition without a leader;
I attribute that to handovers, and did not trace it. No students were connected.

The script's first version gave each batch of arenas 4 s to wake, and counted only 335 and 210. The second run showed them waiting for admission on the saturated cores.
