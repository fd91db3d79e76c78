# The speed of engine version 4

Figures are CPU time of two builds that share one core of a loaded Xeon at 2.8 GHz, or instructions under callgrind with AVX2.

## Problem and roofline

| Tick | Cost before | Floor | Largest items |
|---|---|---|---|
| 4,950 bodies, 24 awake | 37 us; 90 us from a cold cache | The awake bodies: about 10 us | Hashing 320 KB of resting bodies in each tick |
| One student in a maze, cold | 10 us | About 60 cache lines and 6,000 instructions: 2 us | 16 lanes for one body (25%); reading the 7 KB frame model for its hash (19%) |
| Classroom, 190 awake | 562,000 instructions | The kernels and the range coder alone take half | None above 12% |
| Classroom with ten motors, welds and springs | 14 times the plain one | The kernels' joints: 1.3 times | The exact solver, for each joint's island |

## Changes

| Change | Gain |
|---|---|
| A 32-bit digest per resting body, verified by each reader, replaces the hash of all bodies | 1.6x warm and 3.1x cold for 4,950 bodies; 2% for a classroom. 4 bytes per body |
| Scalar, 4-lane or 8-lane kernels for a step that has no work for more | 1.23x for one student; none for others. Other thresholds were within 4% |
| XXH3 of the frame model is updated per coded bit if at most 16 bodies move | Together with the digests, 1.16x for one student |
| On a damped floor, a slow, lightly loaded joint that is its bodies' only one stays in the kernels | `workshop`: from 14 to 2.8 times `classroom` |

A mismatch of a digest enters the hash, and a match changes nothing, so observers that are not in the log can read freely.
Hashing the values that a tick reads would need no digests, but every reader would have to be part of the log.

## Against 0.3.0

Three runs on idle cores, before the change for single joints:

| Step or tick | 0.3.0 | Version 4 | Gain | Target |
|---|---|---|---|---|
| `field` | 2.25 ms | 0.66 ms | 3.4x | 5.2x |
| `scrum` | 3.34 ms | 3.55 ms | 0.94x | 1.5x |
| `pile` | 2.56 ms | 2.48 ms | 1.03x | 1.4x |
| `classroom` | 60 us | 20 us | 3.0x | 3.4x |
| `replica --bodies 400 --rovers 28` | 196 us | 80 us | 2.5x | 3.5x |
| `replica --replicas 4` | 27 us | 10 us | 2.7x | 3x |

## Cold ticks, factors and heaps

`school_day` was still bound by its simulators. I replayed a quarter of its arenas (500, with 24 awake bodies on average), a third of the classrooms
of `class_period`, and 400 arenas of `full_arenas`, from checkpoints and in batches of 12. Two builds shared one core of a loaded Zen 4 EPYC.
Copies of one build agreed within 1%. All frames stayed identical.

| Change | Its own gain |
|---|---|
| Prefetching for the L2 cache instead of the L1 | `school_day` 1.22-1.23x; classrooms 1.09-1.12x |
| `DirectSolver` keeps the columns of up to 64 rows in one word, and shifts 128-bit products without SHRD | `chains` 1.14x; classrooms 1.02x; `school_day` none. One run |
| Contact batches are loaded by rows; no bit set is copied or zeroed per step | `school_day` 1.01x, which is the noise. One run |
| The contacts' vector width follows a third of their count | Both 1.02x. One run. 6% more instructions for `two_rovers` |
| The incremental model hash starts at 12 moving bodies and ends above 24; it had been rebuilt at each crossing of 16 | `school_day` 1.02x against 8 and 16. One run |
| A mechanism keeps its factors while its matrix is unchanged, and its joints' curvatures. The budget is charged as before | `chains` 1.11x; 250 chains 1.03x. One run |
| Half the stiffness budget on a damped floor; the only change of results | `scrum` 1.43-1.48x, including about 3% from the rows above. Mean overlap 3.8 mm instead of 2.0 |
| Box queries no longer allocate the thread's workspace of over 5 MB, which a thread that only loads does not need | With the smaller initial factors, three simulators of two cores: 224-232 MiB instead of 265 |

A quarter of the stiffness budget gave 1.68x and 7.2 mm, and three eighths 1.48x and 5.0 mm; the limit is 5 mm.

| All changes, three runs | Gain |
|---|---|
| Ticks of `school_day`; of the classrooms; of `full_arenas` | 1.29-1.31x; 1.13-1.17x; 1.34-1.37x |
| `field`; `pile`; `classroom`; `workshop` | 1.04x; 1.00-1.02x; 1.07-1.09x; 1.06-1.09x |
| `chains`; `many_chains` | 1.17-1.23x; 1.15-1.17x |
| `replica --bodies 400 --rovers 28`; `replica --replicas 4` | 1.01-1.05x; 1.04-1.06x |

The profile had shown misses on lines that had been prefetched a whole tick earlier. Replacing the prefetches by loads gained 8%, so the processor
seems to drop L1 prefetches in a burst of hundreds; the machine has no counters to confirm that. Running each arena's ticks consecutively, with warm
caches and predictors, would have gained a further 1.4x, which bounds any better prefetching. The rest is flat: no function has over 12% of a tick's 88,000 instructions.

These gained under 2%: `-march=x86-64-v3`, link-time optimization, clang, the widest vectors for all but one lane, narrower vectors for joints,
repeating a prefetch stage, and moving the frame model into the L1 cache just before encoding.
On this processor AVX2 was 1 to 4% faster than AVX-512 for cold ticks, before the change of the contacts' width.

`workshop` costs 2.8 to 3.3 times `classroom`. A third of the difference is the joint kernels, which rebuild their rows five times per step
in batches of three or four joints, and a quarter is the exact solver.

## A second pass with identical results

The same method and processor, with all its hardware threads busy. Differences of 1% are near the noise.

| Change | Its own gain |
|---|---|
| `DirectRow::responses` are stored shifted, so that a product's high word is the change of a velocity | `chains` 1.02x; classrooms none. One run |
| Joints export their rows directly into one scratch array for all mechanisms | `chains` about 1.01x, inferred from the total |
| A batch of motors without limits skips its two limit rows | `workshop` 1.01-1.02x |
| `build_groups` visits only the colors that have contacts | `school_day` 1.01x; classrooms none |
| An unsigned division converts a force to a velocity change | `school_day` 1.01x; classrooms under 1.005x |
| Sums in registers in the energy guard and the list of awake bodies; one branch less in the seam filter; the clamp's test inlined | Together, `field` 1.01x and `pile` 1.005x. One run |

| All changes, three runs | Gain |
|---|---|
| Ticks of `school_day`; of the classrooms | 1.01-1.02x; 1.01-1.02x |
| `chains`; `workshop`; `field` | 1.02-1.04x; 1.02x; 1.01-1.02x |
| `classroom`; `scrum`; `pile` | 1.00-1.01x; 0.99-1.01x; 0.99-1.02x |

| Failed attempt | Result |
|---|---|
| Profile-guided optimization of everything but the kernels, trained on the measured scenes | `chains` 1.035x; classrooms, `school_day` and `workshop` 0.99-1.00x. That bounds what inlining limits could gain; the libraries already use `-O3` |
| `-fno-tree-slp-vectorize -mtune=znver3` | 0.99-1.01x on six cases |
| Rem's union-find, with one branch per contact | `find_islands` 8% slower on `pile` |
| Probing four slots of the pair keys without a branch | `find_pairs` 50% slower on `pile` |
| Computing a batch's addresses before its stores | Within 1%. I had guessed that the host disables speculative store bypass; a microbenchmark refuted that |
| Avoiding a failed store forwarding of a mechanism's displacement | None |

A classroom's tick has about 550,000 instructions, and no function has over 9% of its time. A batch of contacts needs about 330 vector operations
per pass, of which 50 are multiplications and 120 widen, round and narrow around them. The remaining targets therefore need fewer passes or cheaper
rounding, and both change results. `DirectSolver` is now 14% of the simulation sweep's time.

Three runs against 0.3.0, in wall time on two loaded cores at once, so that each ratio varies by about 15%:

| `field` | `scrum` | `pile` | `classroom` | `replica --bodies 400 --rovers 28` | `replica --replicas 4` |
|---|---|---|---|---|---|
| 3.4-4.2x | 1.4-1.7x | 1.1-1.5x | 2.2-2.9x | 2.1-2.8x | 3.2-3.7x |

In three runs, the 40 steps of `Limits.CrowdPulledIntoOneSpotHasBoundedContactsAndStaysEnclosed` took 39-41 ms each, and the slowest 50 ms.
5,000 balls that roll at 1 m/s on 50 floors took 14-16 ms. The program behind the earlier 25 ms was not kept, so its scene may differ.

## Lanes of 64 bits, and the ticks of a full cluster

At full size the simulators took 55 to 68 cores against a roofline of 30. I replayed samples of the workloads from checkpoints, in batches of 16: 100 classrooms
of `full_scale` after 90 s (156 awake bodies, 115 contacts and 15 joints each), 500 arenas of `school_day` (23 awake), the arena of `hot_arena` (2,350 awake) and a pile with
300 rovers. All builds shared one core of a loaded Zen 5 EPYC, and every frame stayed identical.

| Part of a classroom's tick of 110 to 170 us | Share of the time, about |
|---|---|
| Exact methods: `DirectSolver`, impacts, projection and mechanisms | 21% |
| Contact kernels and their preparation | 17% |
| Islands, methods, energy guard, motion clamp and sleep | 11% |
| Frame encoding | 9% |
| Body kernels; narrow phase; joint kernels | 7%; 6%; 5% |
| Hash; prefetching; commands; broad phase | 3% each |

Iterations after the first, mostly for engine 5's stiffer contacts, are 41% of the batches that are solved, with three lanes each. That is about 4% of the time.

A dense vector needs nine operations for a rounded product, because the processor multiplies only the even elements. With one lane per 64 bits it needs three, and a transposition
four instead of eight. Eight such lanes of AVX-512 thus cost less than four of SSE4, or one scalar lane. Highway's target AVX3_DL was unused, so it now has this layout.
It replaces the scalar, SSE4 and AVX2 kernels on Ice Lake, Zen 4 and later processors, and serves up to 64 lanes of work. The price is a fifth compilation and determinism run.

| Change; each row includes those above | `full_scale` | `school_day` | `hot_arena` | Pile |
|---|---|---|---|---|
| Lanes of 64 bits | 1.03x | 1.05-1.08x | 1.00-1.02x | 1.00-1.01x |
| Later iterations visit only the batches that have them, and end when no impulse changes | 1.04x | 1.05-1.07x | 1.01-1.02x | 1.01-1.02x |
| A body's id is first tried as its position; holds are searched without branches, and not sorted again | 1.04-1.05x | 1.07-1.09x | 1.04-1.05x | 1.02x |
| No branch on data in the islands, the least separation and the clamp's test of pairs; `vplzcntd` normalizes | 1.06-1.08x | 1.08-1.10x | 1.04-1.05x | 1.02-1.03x |

These are three runs. In an earlier one with every hardware thread busy, the first row gained 1.06x and 1.15x. There, limits of 8, 16, 64 and 256 lanes gave 1.10x, 1.13x, 1.15x and 1.14x for `school_day`;
without a limit, the hot arena lost 4%. In the last row, profiles give 0.7% of a classroom's tick to the islands and separations, 0.6% to the clamp and 0.6% to `vplzcntd`.
With AVX2, all changes gain 1.03x on both samples. `workshop` now takes 1.5 to 1.9 times as long as `classroom`, against 2.1 to 2.3 before on this processor.

| Failed attempt | Result |
|---|---|
| Ending a pass when no impulse changes by 1 mm/s, which changes results | At most 0.7% of a classroom's tick |
| A range coder without a carry flag per bit, and corrections from a copy of the body's state | None |
| Prefetching the view's table for bodies that reuse an index, or the whole view again just before or after the step | 0.99-1.01x |
| Loads instead of prefetches | 0.92-0.98x, and the readers were hardly faster: prefetches are not lost |
| Inlining `compute_row_velocity`, the impact iteration and `verify_digest` | None |

176 random command streams of versions 4 and 5 gave the hashes of the previous build in every step. At `-O0` the first version crashed in the frozen engines: the linker kept one definition of an inline function of Highway that depends on the set of targets. `simd_targets.hpp` renames it.

What stands in the way of the roofline is the 660,000 instructions (with AVX2) of a classroom's tick, of which no function has over 14%. They include 8 factorizations, 2 rounds
of impacts and 2 projections, which the [accuracy](../docs/physics.md#accuracy) needs. Running each arena's ticks consecutively, with warm caches, would by the profiles save only about a sixth.

## Not built

- **SIMD across mechanisms, and threads for one arena.** The rows need 128-bit products, and mechanisms share joint batches.
- **Fewer iterations for a heap whose residual is small.**

## Rejected

- **L and U factored together along the elimination tree, with 128-bit sums and reuse of unchanged leading rows** (commit 67f2af80).
  It halved the mispredictions of `chains` but saved only 7% of its instructions and 5% of its time: a row has 2.5 elements, so loop overhead
  dominates, not arithmetic. Its different rounding also moved two chaotic tests past their limits.
