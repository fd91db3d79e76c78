# Moving bodies pass through each other, or rebound from a pile

**Found by.** A review of the errors that docs/physics.md listed without a test. The first is fixed for islands of up to 64
contacts; the others are open.
The measurements are of the stepper alone.

| Symptom in engine version 3 | Test in `KnownError` |
|---|---|
| On a damped floor, a ball without restitution that is struck passes through the next one, 2 to 10 cm away | `StruckBallPassesThroughTheNextInALargeIsland` |
| A box of 0.2 m falls on nine that are 1,000 times lighter. Two overlap by 13 cm; at 300 times by 3 cm, and at 100 times by 2 mm | `FarHeavierBoxSinksIntoAPile` |
| A body without restitution rebounds with 1 to 5% of its speed from a pile of 100 to 1,600 at a wall | `BodyWithoutRestitutionReboundsFromALargePile` |

Before the fix, the lowest speed of the striking ball at which the struck one passed, in m/s, of speeds up to 45:

| Diameter | 0.1 m | 0.2 m | 0.3 m | 0.5 m | 0.7 m |
|---|---|---|---|---|---|
| Equal masses | 18 | 32 | 43 | None | None |
| Striking ball 100 times heavier | 11 | 17 | 23 | 36 | None |

Version 2 has about the same speeds. With a restitution of 0.8, no ball passed in version 3.

## The struck ball

**Cause.** Two resting bodies have no contact if they are over 2 cm apart. On a damped floor, a struck body got new contacts
within the step only if it rebounded or touched a group. Otherwise it moved without them for the rest of the step.
The next step's warm start also repeated the impact's impulse, and no limit on energy applied.

**Fix.** `MechanismSelector::classify_islands` treats an island as undamped while the approach speed of a contact without
restitution, or the impulse of any, amounts to more than one inner radius per step. Three pinned hashes of version 3 and its
`demo` recording changed.

**Tests.** `DampedFloor.StruckBallStaysBehindTheNext` and `DampedFloor.RowThatIsStruckAgainstAWallGainsNoEnergy`.

**Measured.** 1,000 random damped scenes per row, of 60 steps, with bodies of 0.1 to 0.6 m at 3 to 58 m/s. An energy gain is a rise
of the kinetic energy by over 1% of its lowest earlier value plus 0.1% of the initial one. Each cell is before, after.

| Scene | Scenes in which a body passed through another | With an energy gain | Mean step, µs |
|---|---|---|---|
| A row of up to 7 | 188, 0 | 110, 0 | 8, 7 |
| A cluster of up to 30 | 56, 8 | 19, 2 | 26, 29 |
| The same with some restitution | 25, 7 | 26, 3 | 29, 38 |
| The same with distance joints | 90, 7 | 21, 22 | 57, 61 |
| The same, all fast and enclosed | 141, 83 | 29, 4 | 33, 58 |
| The same, struck by a kinematic ball | 105, 13 | Not applicable | 10, 16 |
| A cluster of 60 to 200 | 112, 71 | 25, 0 | 89, 112 |

Some scenes fail only with the fix: 22 by passing through and 22 by a gain, 15 of those with joints. They were not examined
singly. The scenes are chaotic: in the old code, a speed that is 0.1% higher makes 19 and 41 other scenes fail.

**Cost.** Besides the table, the slowest step with the kinematic ball rose from 2.4 to 11 ms. On a loaded machine, the median
step of six runs went from 1.6 to 1.7 ms in `field` (ranges 1.4-1.9 and 1.5-2.1), and from 2.1 to 2.2 ms in `scrum` (1.8-2.8 and 1.9-3.3).
Over 2,000 samples of `field`, the deepest overlap is 55 mm, against 54 mm before.

**Other attempts.** The old code has 717 scenes with a pass and 230 with a gain; the fix has 189 and 31.

| Variant | Pass | Gain | Why it was not kept |
|---|---|---|---|
| Only the approach speed, in islands of up to 64 contacts without joints | 287 | 122 | 56 scenes had a new gain |
| The fix, and exact impacts at all open contacts in islands of up to 512 | 92 | 24 | Mean steps up to 2.8 times the old ones, and single ones of 18 ms |
| The same at overlapping contacts too | 76 | 18 | Up to 3.3 times |

## The heavy box

**Cause.** `MechanismSolver` exhausts its budget on the pile's 66 to 93 redundant rows, and falls back to the kernels.

**Attempt.** With 4 times `kRowBudget` the overlap is 3.4 cm, and with 8 or 32 times 1.8 cm. The latter takes 2.8 times as long,
2.2 ms per step for ten boxes, and at 8 times the budget is still exhausted. It was not kept: every mechanism has that budget,
and the effect on other scenes is unmeasured.

## The rebound from a pile

**Attempt.** With exact impacts in islands of up to 512 contacts instead of 64, the rebound from 100 boxes falls from 3.3% to 1.2%.
It was not kept: larger piles are beyond that bound too, and piles would share the budget that is reserved for small experiments.
The effect on other scenes is unmeasured.
