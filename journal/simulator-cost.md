# The cost of a replica tick

## Problem

`full_arenas.json` runs 360,000 replica ticks per second, so 8 cores allow 22 us for each, with
messages and wake-ups. It took 13 cores at 44 ticks per second and lagged by seconds.

Every figure here comes from a 32-core virtual machine that eight other jobs kept at a load average
of 50 to 110. One binary's tick varied between 9 and 19 us within a minute, and the machine has no
hardware counters. Two methods gave usable comparisons: a stage's `perf` samples divided by those of
unchanged functions (within about 15%), and two builds that share one core at the same time, timed in
CPU time (within 1%). I found the second one late.

## The benchmark was too kind

Its replicas were copies of one arena, so each trained the branch predictor for the next, and they
had no joints. With 64 scenes and the load generator's pilots, a cold tick took 35 to 39 us instead
of 29, close to the real process. I had blamed that gap on messages: the workers' own code was 81% of
the samples.

## Roofline

An arena with two rovers has about 20 awake bodies. Cache lines per tick, counted from the layout:

| Data | Lines | 4 KiB pages |
|---|---|---|
| Frame models, which the view hash reads whole | 113 | 2-3 |
| Awake bodies and their sleeping neighbors | 110 | 15-25 |
| Box tree | 60 | 10 |
| Rolling scrub: 10 bodies in three arrays | 36 | 30 |
| Headers, pairs, holds, predictors | 70 | 15 |

At 100 ns or more per serial miss, 390 lines explain the 20 to 30 us between a warm and a cold tick.
At 10 GB/s per core they take 2.5 us, so the floor is the warm tick plus that.

## Changes

| Change | Before | After |
|---|---|---|
| Five prefetch stages across the replicas of a batch, small pages | 24-25 us | 17-18 us |
| The same on huge pages | 26-27 us | 13-15 us |
| Exact array capacities, a fuller view index, codec scratch per thread | 26-30 us, 1.85 MiB | 24-25 us, 1.29 MiB |
| One-point contacts fill the spare lanes of two-point batches: contact stage relative to hash and encode, 2 rovers | 1.5-1.85 | 1.14 |
| The same, classroom | 1.18 | 0.85 |
| Scalar kernels for up to three joints: joint stage, same unit | 0.42-0.48 | 0.22-0.29 |
| Between substeps, move only the batches with a jointed body: 2 rovers; classroom; field | | Equal; 1% less; 2.6% less |
| `-O3` for physics and view, 2 rovers; classroom | | 5% less; 2% less |

Huge pages alone gained nothing in those runs, and prefetching gained twice as much with them: a
prefetch that misses the TLB still stalls. Prefetching is now about 18% of a tick, and the scrub's 30
pages are a third of that. Leaving out one prefetch at a time cost 12% for the scrub, 3% for the
tree's parents and 1% for its leaves.

In the whole cluster, with the machine saturated (`full_arenas.json`, one run each, cumulative):

| Version | Simulator cores | Slowest arena, ticks/s | Student p99, ms | Last join, s |
|---|---|---|---|---|
| Before | 13.0 | 44 | 2,204 | 12.1 |
| Huge pages, prefetching, flat batches | 10.4 | 37 | Refusals | 14.7 |
| Shared contact batches, faster loads | 9.5 | 43 | Refusals | 12.7 |
| Loaders fault their own pages; the last thread to run wakes first | 9.2 | 56 | 81 | 7.8 |
| `-O3`; batches of up to 0.9 ms instead of 0.4 | 8.5 | 55 | 77 | 7.9 |
| No change of mappings during loads | 8.4 | 60 | 47 | 5.8 |

Other roles changed between these runs too, and I did not measure the wake-up order alone.

## Tried without gain

- **Spreading the scrub's prefetches over the solver passes,** to overlap their page walks with
  computation: 3 to 5% slower in three paired runs.
- **AVX2 for steps with few contacts per color.** It saved a quarter of the contact stage before
  batches were shared, and nothing measurable after (1.05-1.12 against 1.14). Four lanes saved a third
  before; they would double the kernels' compile time.
- **Batches of up to 1.8 ms.** Alternating 15 s runs took 7.7 and 7.3 cores against 8.4, 7.5 and 7.9,
  but the median tick was published 0.7 ms later, which the latency target cannot spare.
- **Prefetching the solver's scratch rows,** and the boxes of neighbors only before a pruning step:
  within 0.5%.

## Not built

- **A cache of the scrub's terms for 16 steps** would save about 7%, but corruption would show within
  527 steps instead of 512, and a missed invalidation would change a frozen hash.
- **An incremental hash of the frame models** would save about 5% on small arenas, and cost large
  ones a multiplication per coded bit.
- **Replicas sharded over event loops.** The saturated loop was missing the cache in per-replica
  vectors, strings and deques that it shared with the workers, not parsing. With a batch's commands and
  frames in flat arrays and the ring in one buffer, it takes 13% of a simulator's CPU time, a third of
  that in the kernel. Shards would save part of that and lose balancing across cores.
- **A faster motion encoder.** Hash plus encode is still about half of the step on `field`. By
  instruction count, a vector predictor would save 7% of the encoder; more needs another format.
- **Stepping while the log syncs.** It would hide at most the time of a batch, under 1 ms, for all but
  the largest arenas, and a tick that does not commit would need a rebuild.

## Loading

Half of a load was the first access to its memory: this machine returns free pages to its host, and
2 MiB then take 7 to 10 ms. In two runs the last join of `full_arenas.json` came after 12.6 and 14.7 s
while the heap's one prefaulting thread had used 11.1 s. I suspect that its populating call blocks
other threads' `mmap`, but did not confirm it. With an allocator arena per background thread, and ten
such threads instead of four, the last join came after 7.8 s.

The other half fell by about a third: tick 0 is applied without range coding, range checks are
inlined, and a sleeping body skips the search for awake neighbors when there are none.

When 400 arenas of 300 to 4,950 bodies woke within 0.1 s beside 200 running ones, ticks still reached
the simulators' handlers up to 250 ms late. My guess was the lock on the process's mappings: the event
loop started 20 threads in that burst, while loaders grew their heaps and faulted huge pages. I mapped
the loaders' address space once, started the threads with the process, and prefaulted by writing, all
in one change, so I do not know the share of each.

| Version | Join p99, ms | Age of a received tick at p99.9, ms |
|---|---|---|
| One prefaulting thread | 1,042 | 128 |
| An allocator arena per loader | 1,524, 967 | 251, 63 |
| No change of mappings | 563, 473 | 19, 15 |

## Heavy and light arenas

Deadlines order a queue but cannot preempt: once every thread ran a heavy tick, light arenas waited.
Reserving one thread for them would halve a two-core simulator's capacity for heavy arenas. Heavy jobs
got a second pool at niceness 2 instead, and the kernel preempts them.

Piles of 4,700 bodies and 60 fields of 200, with the whole cluster on six CPUs that another benchmark
also used, so that the piles overloaded the simulators. Student p99 in ms, alternating runs:

| Piles | Pools | Light arenas | Piles |
|---|---|---|---|
| 5 | One | 49, 46, 43 | 295, 259, 213 |
| 5 | Two | 32, 32, 29 | 241, 229, 230 |
| 12 | One | 116, 134 | 608, 678 |
| 12 | Two | 32, 34 | 715, 868 |

With two pools, the light arenas' latency no longer depends on the number of piles. The overloaded
piles pay for it.

## Figures of 0.1.0 on a loaded machine

`tickarena-bench replica ARGUMENTS` on an AMD EPYC virtual machine under other load: CPU time, as the
range of three runs. An idle core is up to twice as fast. A tick includes commands, step, hash and
frame. Each rover sends ten commands per second; with `--replicas`, the cache is cold.

| Arena | Arguments | Awake bodies | Tick | Memory, MiB |
|---|---|---|---|---|
| Asleep | `--bodies 5000 --rovers 0 --replicas 500 --ticks 600` | 0 | 0.9-1.2 µs | 1.3 |
| 4,950 bodies, 2 rovers, warm | none | 23 | 7.5-10 µs | |
| The same, cold | `--replicas 500 --ticks 900` | 20 | 13-18 µs | 1.3 |
| Small classroom | `--bodies 300 --rovers 30 --replicas 200 --ticks 600` | 161 | 55-63 µs | 0.14 |
| Large classroom | `--bodies 1000 --rovers 30 --replicas 100 --ticks 600` | 226 | 68-92 µs | 0.36 |
| Field | `--bodies 4600 --rovers 300 --replicas 4 --ticks 1200` | 2,240 | 0.66-0.93 ms | 2.0 |
| Pile | `--kind pile --bodies 4700 --rovers 300 --ticks 600` | 4,998 | 2.3-2.7 ms | 3.4 |

A simulator adds about 6 µs per replica and tick for messages and thread wake-ups, and up to 256
frames of memory per replica. Replaying the arena with two rovers is 1,800 to 2,700 times as fast as
real time, and the pile 8 times.

| Per replica | 4,950 bodies, 2 rovers | Pile |
|---|---|---|
| Loading the scene | 1.5-3.5 ms | 2.6-3.3 ms |
| Loading a checkpoint | 4.6-6.5 ms | 9.5-10 ms |
| State copy, the only part of a checkpoint that can delay a tick | 0.3-0.5 ms | 0.35-0.4 ms |
| Compressed checkpoint | 226 KB | 459 KB |
| Snapshot | 1.2-1.6 ms | 2.9-3.1 ms |
| Tick with a reset | 5.3-8.7 ms | 7.7-8.6 ms |

A virtual machine that returns free memory to its host also pays about 5 ms per MiB that a load
touches for the first time.

[performance.md](../docs/performance.md#2000-arenas) has the figures for 2,000 arenas. Two further loads, from
`tickarena-bench run` on 32 cores that also ran the clients and other jobs:

| Load | Result |
|---|---|
| 400 arenas of 300 to 4,950 bodies are joined within 0.1 s, beside 200 running ones | Join p99 of 0.47-0.56 s |
| 60 light arenas beside 5 or 12 piles that overload the simulators, on 6 cores | The light arenas' student p99 is 29-34 ms in both cases |
