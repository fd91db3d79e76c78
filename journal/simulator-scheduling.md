# Hosting thousands of replicas

The first design. [simulator-cost.md](simulator-cost.md) has what replaced parts of it.

All timings here come from a 32-core machine that other builds and test sweeps kept at a load
average of 13 to 80. CPU time per tick is usable; latencies are not.

## What limits a simulator

I expected the step to dominate. For 2,000 mostly sleeping arenas it is cache misses. One replica of
4,950 bodies with two rovers took 9.8 us per tick. Ticking 500 such replicas in turn took 28 us each,
and a fully sleeping one went from 0.8 to 4.8 us. The profile is flat: no function exceeds 11%, and
one-line accessors such as `get_body_id` reach 3%. So `tickarena-bench replica` has `--replicas`, and
capacity must be computed from the cold figure. Scratch buffers are per thread, not per replica.

Huge pages (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1:glibc.malloc.top_pad=16777216`), 1,000 replicas,
four alternating runs:

| | Tick, us | Create, ms | Peak memory |
|---|---|---|---|
| Default | 40.9, 20.3, 25.0, 18.7 | 4.4, 3.2, 3.6, 4.9 | 1.57 GB |
| Huge pages | 16.7, 15.9, 18.9, 15.8 | 11.2, 5.8, 8.8, 5.6 | 1.84 GB |

They save about a fifth of the tick, but double the load time and add 17% of memory, and a fault
that clears 2 MiB can land in a live tick. They stay off; an operator can set the variable.

In a real cluster, 250 such arenas cost 50 us per replica and tick, against 14 to 23 us in the
benchmark. The worker threads' own code was 65% of the samples, the kernel 22% (mostly context switches and
wake-ups) and the event loop's code 8%. At that rate 2,000 arenas need twice the 8 cores that I aimed
for. Not tried: larger tasks when many jobs are ready, prefetching the next replica of a task, and
parsing commands on the workers instead of the event loop.

## Deadlines

The obvious deadline of a job is its tick's closing time. An overloaded arena then always has the
oldest deadline and always goes first. The deadline is instead the submission time plus the measured
cost, which serves light work first and still lets heavy work age to the front. Light jobs share a
task of 300 us, since a task costs a wake-up and a write to each router. I did not tune that value.

The cost estimate is a moving average of wall time, so a preemption makes an arena look heavy for a
few ticks. Clamping its growth would hide that, but would also leave an arena that really became
heavy in a shared task for longer, which is the worse error.

## Checkpoints without a pause

Saving a full arena takes 1.5 to 3.6 ms and copying it 0.2 to 1.1 ms. Even the copy is not on the
tick path: a job ends at the marked tick, the frame leaves, and the copy is a separate job in the
idle part of the period. The digest is that of the uncompressed bytes, so that different zstd
releases agree and only one replica of three compresses.

## Loading

Creating a replica of 4,950 bodies took 6 ms, which is 36 core-seconds when 2,000 such arenas start
on three simulators. The profile put 35% into rebuilding the engine's box tree during the inserts
and 12% into encoding a tick-0 frame that nobody reads. After changes to the engine and the view it
takes 3.2 to 4.9 ms.

## Identifying an arena that crashes its replicas

A crash takes every arena of the process down, so counting lost replicas blames them all. A marker on
disk would cost a write per job. Instead, only after a majority of replicas is lost, unverified ticks
run one arena at a time between two flushed notices.

I checked this on real processes, with a temporary `abort()` at tick 400 of one arena among 61. All
three simulators crashed three times, the right arena was suspended, and the other 60 lost no command.
Their student latency peaked at 2.1 s.

## Injected faults must differ

The fault hook first moved a body by a fixed 1 cm, then by 1 to 16 such steps. A seeded simulation
still hit two replicas of one arena with the same displacement, and they outvoted the correct one.
The displacement now has 32 random bits.

## A limit found by a test

The scrub advances with steps, not ticks, so corruption of a sleeping body in a paused arena does not
change the hash until the arena resumes. Viewers are not affected, because no pose is sent meanwhile,
and a checkpoint digest still reveals it. I left it so.
