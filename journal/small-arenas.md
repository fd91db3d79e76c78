# The cost of a small arena, and of a log entry

## Problem and roofline

A sequencer and a simulator each handle all their messages on one thread. A profile of 600 arenas of `solo_practice.json` had
0.57 cores in the three sequencers' loops and 0.39 in the simulators'. The top functions were those that first touch an arena in a tick:
lookups in a `std::map`, hash reports, the record's replica list, and the Protobuf objects of frames. An arena's tick carries under 100 bytes,
so the floor is a few overlapped cache misses per member: an estimated 1 us in all.

With few arenas the entry dominates: 0.9 ms on three members, for nine wake-ups of the loops, three syncs and nine writes.

## Method

Unless stated, figures are from four cores of a machine at a load average of 50 to 190, with 400 solo arenas. One binary varied by a tenth,
so the table divides by the time of the unchanged stepping threads. Each row is one pair of runs.

| Change | Sequencers' loops | Simulators' loops |
|---|---|---|
| Frames written as wire bytes, and a hash report for three ticks | -3% | -13% |
| With the five changes below | -15% | -15% |

I did not measure those five separately. The profiles before and after them give, in thousandths of a core:

| Change | Functions | Before | After |
|---|---|---|---|
| A flat index of records, and followers apply four entries together | `EntryPrefetcher` | 55 | 21 |
| The feed caches each arena's simulators, and writes wire bytes | `ReplicaFeed::add_tick` | 19 | Under 3 |
| Staged prefetching of hash reports | Their handling | 34 | About 15 |
| The same at the deadline, with the rarely used members last | `build_entry` | 11 | 9 |
| No 250 us delay of the leader's write, since leaders' deadlines no longer coincide | | | One timer less per entry |

Direct writes were also copied to their aligned buffer byte by byte, which took 6 to 15 thousandths of a core.

The prices: a stall of the simulators holds an arena two ticks sooner, so reports wait only from 128 replicas on. A new leader may have
three more entries to apply.

## Phases by load

`PhasePlanner` merges a leader's light partitions into one phase. 24 classrooms of ten students, two alternating runs:

| Phases per leader | Sequencer cores | Simulator cores | Student p50, ms | Student p99, ms |
|---|---|---|---|---|
| 4 | 0.68, 0.69 | 0.69, 0.69 | 10.3, 10.3 | 21.4, 20.9 |
| 2 | 0.49, 0.52 | 0.56, 0.58 | 10.3, 10.6 | 18.7, 20.0 |
| 2, and hash reports every 16 ms instead of 8 | 0.46, 0.49 | 0.57, 0.57 | 10.4, 10.9 | 18.8, 21.1 |
| 1 | 0.36, 0.40 | 0.50, 0.53 | 11.6, 12.1 | 23.5, 23.1 |

So its limit is 6 ms of work for two partitions, and 1.5 ms for four. It helps only light clusters. On 32 idle cores, `class_period.json --tls` took
1.07 to 1.12 sequencer cores with it and 1.14 to 1.18 without, at a classroom p99 of 20.7 to 21.4 and 20.3 to 22.1 ms, in three runs each.
By its estimate of work, those partitions do not merge.

## Rejected

| Design | Result |
|---|---|
| Stepping the last batch on the simulator's loop (commit 453611dc) | 0.53 simulator cores against 0.54 to 0.55, with no gain in latency. A suddenly heavy or hung step would stop all arenas, on all three replicas |
| On the simulator's loop: two atomic operations fewer per tick, and staged prefetching of a tick batch | 3% of that loop and 2% of the process, between simulators of one `solo_practice` cluster. Its profile is flat, at about 2 us of user time per replica tick |
| Batches of at least 0.9 ms instead of 0.4 | No gain relative to the other roles' time |
| Scheduler slices of 100 us for the loops and the log thread, with 200 arenas on four cores | Student p99 51 and 42 ms against 25 and 28 |
| The same, with the workers under `SCHED_BATCH` | 31 and 45 ms |

## What remains

One run each on 32 idle cores, with shared phases and a profiler for 4 s:

| Workload | Student p99, ms | Commit p50 / p99, ms | Sequencer cores | Simulator cores | The loops' share of those | All cores, with the generator |
|---|---|---|---|---|---|---|
| `school_day` | 204 | 7.0 / 21.8 | 1.4 | 10.9 | 8% | 27.8 |
| `full_arenas` | 69 | 3.2 / 15.6 | 1.5 | 11.6 | 8% | 25.2 |
| `hot_arena` | 21.7 | 1.0 / 1.8; longest 2.3 | 0.2 | 0.4 | | 8.3 |

Scheduling and messages are now a small part. Nine tenths of the simulators' time are steps, hashes and frames, at about 27 us per replica tick.
The sequencers' timers fire 6 to 8 ms late at p99 although their loops are under half busy, so the latency is the wait for a core at each hop.
It should fall with the total CPU time, of which the routers and the generator take half.

Known issue S2 stays: one of six runs of `class_period` had a commit of 41 ms, for an unknown cause. The others' longest were 6 to 9 ms.
