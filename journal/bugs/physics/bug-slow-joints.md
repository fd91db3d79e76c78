# Joints made engine version 3 slow

**Found by.** Runs of `class_period` and `school_day`, whose simulators needed up to 2.3 times the cores of 0.2.0.

**How it showed.** A classroom with 28 distance joints took 0.49 ms per step instead of 0.04. Thirty whipping pendulums
beside an elastic pile of 4,900 bodies took 16 ms.

**Cause.** Every island with a joint went to the mechanism solver, whose budget ignored the arena's other work.

**Fix.** On a populated damped floor, the kernels keep the distance joints for which they are accurate enough: 0.05 ms.
The solver's budget per step is a quarter lower, and shrinks with the number of contacts and joints: 11 to 15 ms for the
pile, on a loaded machine.

**Failed attempts.** Half the shared budget opened chains again. So 100 joints in violent motion still take up to 9 ms.

**Test.** `LinkedPairOnAPopulatedDampedFloorSlowsDownByTheDamping` guards the accuracy on both sides of the threshold.
No test asserts a time, and I did not rerun the two workloads.

**Cost.** Changes engine version 3. Such a joint stretches by about 2 mm before it changes solvers.

The first form of this fix let a slow inelastic pair rebound from a wall, because the mechanism solver had also selected
the exact impacts. Those islands keep them (`SlowLinkedPairOnAPopulatedDampedFloorStopsAtAWall`).
