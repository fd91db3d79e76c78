# Motors missed their targets

**Found by.** An independent test of the world, on a real cluster.

**How it showed.** A three-link arm oscillated by 0.18 rad. A slow carriage fell asleep 9 mm short.

**Cause.** Two Gauss-Seidel passes do not solve a chain of motors, and the lag made the position control unstable. The
bound for rest followed the earlier, faster move. I also found that a weak motor overshot, because its speed ignored the
braking distance.

**Fix.** Islands with joints are solved by factorization (bug 4.8). A running motor keeps its island awake. The speed is
limited to what half of the force can brake.

**Failed attempts.** In 2 of 360 trials an arm holds its targets but is still awake after 5 s. A wider tolerance for a
stopped motor did not change that, so I left it out.

**Test.** `WorldProperty.ArmOfSeveralLinksHoldsItsTargets`, `SlowMotorReachesItsTargetAfterAFastMove` and
`WeakMotorBrakesInTimeForItsTarget`.

**Cost.** Engine version 3. A stalled motor no longer sleeps.
