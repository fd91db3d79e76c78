# A second impact in one step had old geometry

**Found by.** An independent test of the world, on a real cluster.

**How it showed.** The third ball left at 39 instead of 30 degrees.

**Cause.** Contacts were found and swept once per step, with the velocities before any impact. Impacts of one substep
were solved together whatever their times.

**Fix.** Impacts are solved in the order of their times. After each round `ContactRefresher` finds new pairs for the
deflected bodies, sweeps them again, and wakes what they reach.

**Test.** `ImpactSequenceProperty.SecondImpactHasTheGeometryOfItsOwnTime` and `FastImpactPassesAlongASpacedRow`. More
seeds showed that damping acted on the velocity before an impact; `BounceOnADampedFloorAddsNoSpeed` covers that fix.

**Cost.** Engine version 3.
