# Bounding the work of position corrections

## Problem

When an island's excess exceeded its kinetic energy, `EnergyGuard` zeroed the velocities and discarded the remainder
([engine-invariants](engine-invariants.md#energy-guard)). Of 10,800 struck linkages, 11 regained over 2% of their energy.
Closing joints in the step in which they open left 2 of 12 known seeds.

## Design

The remainder is charged to a hashed reserve per body. The limit is 1/64 of the island's potential and spring energy and of what it
has dissipated. Beyond it, the step's corrections are reverted: the island gets the poses to which its velocities alone lead, or else
1/2, 1/4, 1/16 or none of its motion. If another island has moved into those, its step is undone too.
An edit, a force or a motor lifts the limit until the body has no open joint and no deep overlap, so a new joint still lifts its load.

| Variant | Result |
|---|---|
| A reserve per joint, before joints were closed within the step | 11 of 12 known seeds under 1.6%, but 7 stalled for over 2 s |
| The same, with joints closed within the step | 1 of 18,000 fresh seeds gained 2.2%, and 3 stalled |
| A reserve per body | That seed (600247) and 411710 gain 1.3 and 1.2% |

The guess that only linkages gain was wrong. In both seeds, the island has no joint, and the corrections of its contacts lift it.

## Stalls

An island that returned to its start poses repeated the same step: at least 4 of 18,000 struck linkages froze. After a revert, its
constraints now only keep their errors constant, in the kernels and in the exact solver. Corrections resume at a multiple of 64 steps once
the debt is repaid, or at once after an edit or under power. The period lets an island sleep between two attempts.

| Remedy | Longest stall of six seeds, in 600 steps |
|---|---|
| None | 560 steps |
| The exact solver suspends its corrections | 2, but 525 in a pile that the kernels solve (702520) |
| The kernels solve the island | The same, and `SmallBodyOnLongLeversGainsEnergy` fails |
| Both solvers suspend them, but the kernels' joints stay soft | 2; a joint of 420407 ends 2.2 cm open |
| All constraints suspend them (chosen) | 2; that joint ends 1 mm open |

Resuming after 32 steps despite a debt changed nothing that mattered. Clearing the impulses at a second revert seemed needless too, until
1 of 10,000 seeds (2002347) stalled without corrections: in a jointed pile with mass ratios of 1,000, the warm start alone did the work.
Then 1 of 20,000 (3016460) did: each step overshot the minimum of its springs' energy. The partial motions free it.
The gap of 3.5 cm in 709310 was wrongly attributed to the bound. It opens later, with a positive reserve, when the linkage is part of a pile and its
joints are soft: 7 of 2,400 seeds without any revert end with over 2 cm.

One of 6,000 fresh seeds (1002239) still stalled, for another reason. A stiff spring on a long lever of a small body was softened for
stability, here about a hundredfold, while the guard counted its nominal energy. Each step that stretched it was a gain, so the guard first
braked the load and then froze it. Such a spring now keeps its stiffness and gets damping instead. The longest stall of those seeds is then 2 steps.

Those seeds are chaotic, so a change of rounding brought the last stall back. 120 seeds that reach the bound, each with 12 other roundings, are a better measure:

| Variant | Runs of 1,440 with a stall of over 30 steps |
|---|---|
| The remedies above | 23 |
| Impulses are cleared only in every eighth step, so that a solver can converge | 18 |
| Instead, a jointed island at the bound gets the exact solver whatever its contacts | 8 |
| Both | 4, all of one cantilever (4026761) that exhausts the exact solver's budget |
| Both, and 4 (chosen) or 16 times the budget | None of six runs of that seed; the longest is 17 or 0 steps |

One of those runs regained 2.3%. A body that had never had a contact made its whole island unlimited until none of the island's overlaps was deep.
A reserve now becomes active when its own body has no deep overlap or open joint.

No seed has had an obstacle in its start poses. With a revert forced in every seventh step, 15 of 2,400 had one, and no center entered a body.

With all remedies, 10,000 fresh seeds of 300 steps had one stalled step, no center entry, and gains of at most 1.6%.
