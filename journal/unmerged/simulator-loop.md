# Stepping on the simulator's event loop

> This entry describes code that was not merged. Its figures, names and fixes do not apply to any release.

## Problem and roofline

`class_period.json` has 18,000 replica ticks per second. A classroom's tick takes 47 to 60 us and the busy
arena's 0.8 ms, so the steps need 1.0 to 1.2 cores. Each simulator also needs, per phase, one wake-up, one
read and a write to each of two routers: an estimated 45 us, or 0.1 cores in all at 720 phases per second.

The simulators took 1.7 to 2.2 cores, and their threads were scheduled 11,000 times per second. A batch
woke the loop, one or two workers, the loop again for each of them, and often a timer for the frames or
the hash reports.

## Method

The machine was shared, and one binary's CPU time varied by a third between runs. But the three
simulators of a run host the same replicas, so I gave each another variant. Such a comparison repeats
within 2%. `perf record -p` put 14% of the samples into `finish_task_switch`, probably because it
reprograms its timer at each context switch, so I sampled whole CPUs instead.

## Options

| Design | Verdict |
|---|---|
| A loop per core, with arenas spread over the loops and links of their own | Not built. Every loop would wake, read and write in every phase, which multiplies the fixed cost by the core count. |
| A loop per core, with a partition on one loop | Not built. One core would step a whole phase: 8 ms on a host with 8 cores at 70%. |
| The loop steps the first batch itself, and workers the rest | Chosen. A load that fits one core per phase has no hand-off, and a larger one still spreads over all cores. |
| Only two replicas send each frame | Not built. A write carries all arenas of a phase, so it saves a write only if one simulator is silent for the whole phase, and the router then waits for the slower of two instead of the second of three. |

One simulator, with the students of `class_period.json --tls` and no spectators:

| Variant | Cores | Sleeps per second | Tick age when published, p50 / p99, ms |
|---|---|---|---|
| Workers only | 0.69 | 3,870 | 1.66 / 3.99 |
| Up to 1 ms on the loop | 0.55 | 850 | 1.64 / 3.90 |
| And hash reports every 33 ms instead of 8 | 0.54 | 830 | 1.68 / 3.92 |

At a quarter of that load the three took 0.28, 0.23 and 0.22 cores. With 500 arenas of `full_arenas.json`,
the loop's share took a simulator from 0.63 to 0.55 cores. Fewer reports matter more to the leaders, which
each batch wakes. They use up to two of the eight ticks that may be unverified.

## A busy loop

I first allowed batches 60% of the loop's time, whatever else it did. With 1,800 small arenas per simulator
that was worse than no batches on the loop, which then collected the workers' results late. Two runs, with
the variants rotated over the simulators:

| Variant | Cores | Tick age when published, p50 / p99, ms |
|---|---|---|
| Workers only | 1.27, 1.22 | 2.6 / 5.9, 2.5 / 6.0 |
| 60% for batches | 1.18, 1.13 | 3.4 / 8.6, 3.2 / 8.0 |
| 60% for batches and 5 us per job together (chosen) | 1.28, 1.23 | 2.6 / 5.9, 2.5 / 5.9 |

A smaller batch on the loop whenever workers run too gained at most 0.1 ms at p50 with the students of
`class_period.json`, for 1 to 5% more CPU time, and was left out.

Ticks above 0.4 ms, loads and copies never run on it. The price: in the one tick in which a light arena
becomes heavy, it delays the messages of the whole simulator instead of one batch. The other two replicas
have the same tick, so that is not hidden.
