# A plank that rocked on a cylinder gained energy

**Found by.** An independent test of the physics.

**How it showed.** The energy of a plank of 0.5 m grew by a factor of 5.7 in 30 s.

**Cause.** The contact point was predicted for the whole step at constant velocity, so the restoring torque lagged.

**Fix.** The geometry of each substep; see bug-loaded-swing-loses-energy.md.

**Failed attempts.** A lower threshold of spin, and omitting the impact solver, did not remove the remaining gain.

**Test.** `PlankThatRocksOnACylinderKeepsItsEnergy`. With radii to 1.5 m and planks from 0.5 m, 15 of 24 seeds failed
before, by up to 168%.

**The remaining 2 to 8%** of short planks. The geometry of the middle of a substep was predicted without the
acceleration. The gap then oscillated by 8 micrometers, and its lagging correction did work against a varying load. A
substep with a ball on a turning surface is now solved again, with the mean of its first and final geometry. An exact
final geometry alone left 5%. The property test has its full ranges again, and
`ShortPlankThatRocksQuicklyKeepsItsEnergy` goes to radii of 2 m: 11 of its 24 seeds failed before, and none of 360 does.

**Cost.** Changes engine version 3. See bug-loaded-swing-loses-energy.md.
