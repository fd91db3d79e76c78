# Regressions of the stiff contacts and of the pendulum's bounce

**Found by.** An independent review of the fixes in bug-soft-walls.md, bug-pendulum-bounces-early.md and bug-moving-row-rebounds.md,
on a real cluster.

| How it showed | Cause | Fix | Test, which failed before |
|---|---|---|---|
| A taut bridge threw its crates at over 25 m/s: 22 of 120, and 11 before those fixes | The kernels stretched its joints, and the mechanism solver closed them | The energy limits cover passive joints, and a mechanism with contacts and an open joint: none of 120 | `TautBridgeDoesNotThrowItsLoad` |
| A wrecking ball on a chain gained over 1 J/kg: 14 of 60 before those fixes | Probably the same | The same: none of 60 | None of its own |
| A cradle of uneven masses lost 13% of its energy | A displaced bob kept the direction of its velocity, which the joint then projected | The bob and its velocity are turned onto the circle: 0.05% | `CradleOfUnevenMassesKeepsItsEnergy` |
| A paddle ejected bodies at over 25 m/s three times as often | Stiff contacts in a jam | An island that touches a kinematic body stays soft: 20 of 240, and 19 before those fixes | `KinematicPaddleSeldomEjectsABody` |
| The front of a struck uneven pair was 9% too fast on a damped floor | One resting pair no longer selected exact impacts | That condition is restored | None; the review's case is exact again |

Pushed bodies are now collected until the budget ends. That leaves 92 instead of 177 of the rows of bug-moving-row-rebounds.md.

**Failed attempts.** Limiting only the kernels' energy left 18 bridges. Softening only the paddle's own contacts left 33 ejections.

**Still open.** One of the review's six wrecking balls reaches 1.88 times its energy, and gained none before those fixes. A resting pile
of version 2 expands when it wakes in version 3, by 16 cm for 1,000 bodies; I made no attempt at that.

Cost: changes engine version 3. Walls and piles that touch a kinematic body are as soft as in version 2. docs/performance.md has the
step times.
