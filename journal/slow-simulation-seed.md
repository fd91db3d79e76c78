# A simulation seed that took two CPU minutes

`tickarena-dst --seed 930008248` passed in 110 to 126 CPU seconds at 8d25638, where a usual seed takes 2.5.

**Wrong guess.** A busy loop or a message storm. The run's 62 simulated seconds show neither.

**Cause.** A timer around `Engine::step()` counted 111 of 114 s in 104,000 steps, those of the replicas and of the checkers'
replays; the run downloads 164 files. In 60,000 steps, the world had 20 to 39 joints on a mean of 84 bodies. Such a step took
1.55 ms on average, and no step over 9.1 ms. In a profile, `DirectSolver::eliminate_row()` had 55%. That is the
[documented cost](../docs/performance.md#engine-versions) of engine version 3, within its budget per step.

Nothing was changed. Later commits give the seed another schedule.
