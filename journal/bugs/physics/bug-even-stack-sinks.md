# A tall stack of similar masses sank or toppled

**Found by.** The property tests of stacks.

**How it showed.** Ten boxes within 8:1 sank by 5.6%. A column of 20 equal boxes, and a wall of 4 by 20, toppled within 8 s.

**Cause.** The kernels' contacts yield in proportion to their load, and only uneven stacks went to the mechanism solver.

**Fix.** Under gravity it takes any island of up to 32 contacts, a column of up to 80, and boxes with level edges as far
as its rows last. bug-flush-wall-collapses.md narrowed that to columns.

**Failed attempts.** With kernels four times as stiff, walls never slept, and one of 10 by 15 collapsed.

**Test.** `TallStackOfSimilarMassesKeepsItsHeight` (14 of 20 seeds failed before) and `WallOfBoxesKeepsItsHeight` (10 of 12).

**Still open.** Larger piles stay soft (a wall of 400 boxes: 3.2%). Pyramids and staggered walls sink
as before, by 0.1 to 2.6% in my runs, probably because their redundant contacts exhaust the solver's budget.

**Cost.** Changes engine version 3. Until it sleeps, a pile of 4 to 15 bodies takes 0.16 instead of 0.02 ms per step, and
a wall up to 2 ms.

bug-soft-walls.md fixed the soft walls, and replaced their expected failure with
`SettlingProperty.TallWallKeepsItsHeightAndSleeps` and `KnownError.WallOfThousandsOfBoxesSinks`.
