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

## Not built

- **Keeping a mechanism's factors between substeps.** The motion solve repeats the matrix of the preceding velocity solve, so 5 of 8 factorizations
  would remain. By instruction count that is 12% of `chains`.
- **SIMD across mechanisms, and threads for one arena.** The rows need 128-bit products, and mechanisms share joint batches.
- **Fewer iterations for a heap whose residual is small.** Contact iterations are 60% of `scrum`.

## Rejected

- **L and U factored together along the elimination tree, with 128-bit sums and reuse of unchanged leading rows** (commit 67f2af80).
  It halved the mispredictions of `chains` but saved only 7% of its instructions and 5% of its time: a row has 2.5 elements, so loop overhead
  dominates, not arithmetic. Its different rounding also moved two chaotic tests past their limits.
