# Islands that distant bodies cannot change

## Problem

In engine version 3, a distant crowd changed the result of 46 of 80 random scenes. A rocking plank lost 19% of its energy
beside 600 others, and a distant pile displaced a body by 0.49 m. The first form of version 4 still failed every case of
`locality_test.cpp`. Reading the step for anything that two islands share gave this list:

| Shared | Now |
|---|---|
| Rounds and budgets of impacts and refreshes; rows and multiplications of mechanisms; 64 block joints; 32,768 contact iterations | Each island has the whole budget |
| A refresh rebuilt all batches, mechanisms and joints, and stored everyone's impulses in the middle of the step | It changes only its island |
| Accuracy switches on the arena's awake joints, its load and its 2,048 sweeps | Per island, or removed |
| 65,536 results of box queries | Removed |
| Start manifolds existed for all contacts or for none | Per contact |
| Sleep, a removal or a new joint pruned all separated pairs, which reorders later contacts | Every fourth step; a removal deletes only its own pairs |
| Pairs, joint colors, mechanism rows and impact groups were ordered by index, and a distant removal frees a lower index | Ordered by id |

Contact colors, dither and sleep were already local. The 49,152 pairs remain shared: they bound memory and checkpoints, and
contact indices have 16 bits. A bin of 2,025 balls at 30 m/s beside 500 long planks reached that limit.

## Options

- **Each island runs the whole step alone.** Not built. It leaves the SIMD lanes of small islands empty, and a struck body that
  reaches another island within the step would make both start again.
- **All islands share the kernels' substeps, and the exact methods run per island.** Chosen. Lanes are independent anyway,
  because results do not depend on the vector width.
  - `IslandTable` finds the islands once. A new contact merges two, at the cost of the smaller.
  - `ImpactQueue` gives the next round to the island with the earliest impact. Finishing one island first would let its
    bodies reach another whose earlier impact is still unsolved.
  - A round searches only the contacts of the bodies that it has struck.
  - A contact keeps its lane for the step. Later contacts and woken joints get further batches.
  - What still visits the whole arena is linear, and changes no other island: one pass over separations and velocities in a
    substep with impacts, and one index of pairs in a step with refreshes.

All accuracy tests passed without tuning. A row of 28 with gaps of 0.3 mm, which had rebounded by 11%, now stays within 2%.

The sweep compares each random cell in a shared arena with the same cell alone. Of its 12 cases, a planted shared impact budget failed 12,
pruning at each removal 6, joints in index order 6, and pairs in index order 1.

## Cost

Millions of instructions in `Engine::step` (callgrind, AVX2), before and after this change alone:

| Scene | Steps | Before | After |
|---|---|---|---|
| `field` | 840 | 2,770 | 2,893 |
| `scrum` | 840 | 15,632 | 15,623 |
| `pile` | 840 | 17,400 | 14,857 |
| `classroom` | 840 | 162 | 159 |
| `replica --bodies 400 --rovers 28` | | 5,071 | 5,128 |
| 20 chains of 20 | 240 | 4,425 | 4,356 |

I expected `field` to gain from the shorter searches. They saved about 15 million, but its factorizations of impacts rose from 75 to
146 million. In simultaneous runs with AVX-512, `field` and the settled `pile` took 3 to 4% longer, which is within the noise.
Measuring each body's travel for the motion clamp with a kernel then saved 3.4% of the instructions of `field`, 4.1% of `classroom` and
2.2% of a classroom replica's tick (`tests/cost/run`), with identical hashes.

Shared budgets had also bounded the time of an arena with many exact islands. Milliseconds per step, single runs on a loaded machine:

| Scene | Shared budgets | Per island |
|---|---|---|
| `many_chains`: 250 chains of 20 | 4.9, with hinge gaps of 2.6 mm | 35, with 0.003 mm |
| 5,000 separate balls that roll on floors | 4.2 | 25 |
| 30 stirred bins of 16 or 81 elastic boxes | 7.4 | 20 |
| A dense gas of 5,000 elastic balls | 8.0 | 16 |
| The same at a quarter of the density | 2.4 | 1.8 |

## What failed

- **Kernels only for a single contact of constant geometry** took the rolling balls to 3.4 ms, but slow bodies on slopes
  then erred by 4 to 9%.
- **No second factorization after one exceeds its budget** changed no bit of `field`: that never happens there.
- **Copying a batch's body indices** in `begin_substep` against aliasing added 5 million instructions.

## Threads

A mechanism writes only its own bodies and rows, so mechanisms can run in any order. Three things are still common to them:
the scratch memory of `DirectSolver`, joint batches whose lanes belong to several islands, and the temporary pose that
`rebuild_joint` gives a kinematic body. Rounds of impacts must stay in the queue's order, because they can merge islands.
