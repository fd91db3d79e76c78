# Walls and piles were soft

**Found by.** The property tests of stacks.

**How it showed.** A flush wall of 4 by 20 boxes sank by 4% of its height, and taller ones toppled.

**Cause.** With one iteration per pass, a warm-started contact is stable only if it is soft. The stiffness that is stable grows in
proportion to the iterations, which explains why stiffer kernels alone failed in bug-even-stack-sinks.md.

**Fix.** `StiffnessSelector` gives the contacts of an island up to 16 times the stiffness and as many iterations. Islands share
32,768 contact iterations per pass, and only the largest get fewer. Contacts of jointed bodies are unchanged, so that a wall does
not change its stiffness when a pendulum approaches.

| Seeded scenes of up to 15 s | Before | Now |
|---|---|---|
| 1,500 walls and pyramids of 3 to 20 rows: sank by over 2%; fell | 59; 26 | 0; 0 |
| 300 of 20 to 40 rows: the same | 77; 69 | 0; 0 |
| 1,000 struck walls: energy rose by over 2 mm of height; overlap over 5 mm; awake | 17; 25; 1 | 0; 0; 0 |
| 300 walls struck by a pendulum: energy; overlap | 25; 14 | 9; 0 |
| 2,000 bins: energy; overlap; awake | 164; 471; 35 | 23; 1; 34 |
| 400 bins of bodies that start inside each other: mean energy gain; overlap; awake | 0.27 m; 83; 12 | 0.35 m; 1; 7 |
| 300 bins with a kinematic paddle: overlap; a body over 25 m/s | 139; 17 | 74; 36 |
| 600 walls woken after an upgrade from version 2: mean energy gain; fell | 4 mm; 23 | 8 mm; 7 |

The last three rows show the price: an overlap from another cause is removed with more force.

**Test.** `SettlingProperty.FlushWallKeepsItsHeight`, `TallWallKeepsItsHeightAndSleeps` and the 400 boxes of
`WallOfBoxesKeepsItsHeight` failed before. `WorkBudget.SmallestIslandsKeepTheirIterations` counts the work.

**Still open.** Above 2,048 coupled contacts in an arena, the largest islands get softer, and rise again when the others sleep. A
wall of 80 by 40 boxes of 0.1 m sinks by 1.4%, and one of 70 by 60 collapses as before (`KnownError.WallOfThousandsOfBoxesSinks`).

**Cost.** Changes engine version 3. With the other changes of that commit, in one run each on a loaded machine: `field` takes 0.91
instead of 0.48 ms per step, `scrum` 1.94 instead of 1.02, and `pile` 3.04 instead of 1.81. A small bin takes 0.15 instead of 0.11 ms.
