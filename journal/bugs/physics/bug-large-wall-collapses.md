# A wall of 4,200 boxes sank by 86%

**Found by.** An independent test of the physics. Its expected failure had been changed into a pinned approximation.

**Cause.** An island's contacts share 32,768 iterations, so those of this wall got a few of their 16. Its columns buckled on the soft contacts.

**Fix.** In engine 5, each contact of horizontal or vertical edges under gravity brings its own 16 iterations, up to eight times the budget. A heap has few of those, and keeps its budget.

| Budget of every island | Sinks | Time for 10 s, on a loaded machine |
|---|---|---|
| 32,768 | 86% | 10.9 s |
| 8 times that | 0.65% | 0.5 s |
| 64 times, and 128 iterations | 0.08% | 2.4 s |

I had expected the larger budget to be too slow. The wall falls asleep instead of collapsing.

**Failed attempt for the beam of 400 welds.** With 2,048 rows in the exact solver, its tip sags by 1.45 m instead of 4.66 m, and the tolerance is 5 mm. That stays an expected failure.

**Test.** `SettlingProperty.WallOfThousandsOfBoxesStands`.

**Cost.** Engine version 5. While such a wall is awake, a step has up to eight times the iterations.
