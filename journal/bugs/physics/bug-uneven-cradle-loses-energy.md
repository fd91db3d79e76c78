# A cradle of uneven masses lost energy

**Found by.** An independent review, on a real cluster, of the fixes in bug-soft-walls.md, bug-pendulum-bounces-early.md and
bug-moving-row-rebounds.md.

**How it showed.** It lost 13% of its energy in 30 s.

**Cause.** A displaced bob kept the direction of its velocity, which the joint then projected.

**Fix.** The bob and its velocity are turned onto the circle: 0.05%.

**Test.** `PendulumBounceProperty.CradleOfUnevenMassesKeepsItsEnergy` failed before.

Cost: changes engine version 3.
