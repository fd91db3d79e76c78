# An untouched flush wall shook itself down

**Found by.** An independent review of the fix in bug-even-stack-sinks.md, which caused it.

**How it showed.** A wall of 3 by 10 touching boxes fell within 10 s. Other walls and piles never slept.

**Cause.** Redundant contacts exhausted the mechanism solver's budget in some steps. The wall sank into the kernels' soft
contacts, and the mechanism solver lifted it again, which added energy. A pile whose contact count crossed a threshold did
the same, and so did small walls of uneven masses before that fix.

**Fix.** Even masses with redundant contacts stay with the kernels. In a stack that can change solvers, the mechanism solver
stops an overlap from growing, but lifts no load above the kernels' equilibrium.

| Seeded scenes | Now | With the bug | Before it | Version 2 |
|---|---|---|---|---|
| 3,000 walls, columns, pyramids, towers, dominoes and piles: fallen | 31 | 16 | 153 | 158 |
| The same: awake after 12 s | 15 | 51 | 11 | 12 |
| 3,000 box piles and struck walls: awake after 50 s | 0 | not run | 0 | 0 |
| 3,000 bins with balls and boxes: awake after 12 s | 130 | not run | 129 | 130 |
| 2,000 walls and pyramids of uneven masses: awake after 12 s | 2 | not run | 28 | 12 |

**Failed attempts.** With 30 times the budget every wall stood, but a step took up to 51 ms. The narrower selection alone
left 6 of the 3,000 box piles awake. Keeping every sunken wall soft toppled two that stood otherwise. Counting contacts with
the floor as redundant toppled walls on the seam of two tiles.

**Test.** `SettlingProperty.FlushWallStandsAndSleeps`, `StruckWallSleeps` and `FlushWallOfUnevenMassesSleeps` failed before.

**Still open.** Flush walls are soft, as in version 2.

**Cost.** Changes engine version 3. A stack that was soft for a moment stays as low as it sank.

bug-soft-walls.md fixed the soft walls, and replaced their expected failure with `SettlingProperty.FlushWallKeepsItsHeight`.
