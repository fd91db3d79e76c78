# Bounding the work of position corrections

## Problem

When an island's excess exceeded its kinetic energy, `EnergyGuard` zeroed the velocities and discarded the remainder
([engine-invariants](engine-invariants.md#energy-guard)). Of 10,800 struck linkages, 11 regained over 2% of their energy.
Closing joints in the step in which they open left 2 of 12 known seeds.

## Design

The remainder is charged to a hashed reserve per body. The limit is 1/64 of the island's potential and spring energy and of what it
has dissipated. Beyond it, the step's corrections are reverted: the island gets the poses to which its velocities alone lead, or else
its start poses. Poses that would put a center into a body are rejected, and the gain then stays as a debt.
An edit, a force or a motor lifts the limit until the island has no open joint and no deep overlap, so a new joint still lifts its load.

| Variant | Result |
|---|---|
| A reserve per joint, before joints were closed within the step | 11 of 12 known seeds under 1.6%, but 7 stalled for over 2 s |
| The same, with joints closed within the step | 1 of 18,000 fresh seeds gained 2.2%, and 3 stalled |
| A reserve per body | That seed (600247) and 411710 gain 1.3 and 1.2% |

The guess that only linkages gain was wrong. In both seeds, the island has no joint, and the corrections of its contacts lift it.
