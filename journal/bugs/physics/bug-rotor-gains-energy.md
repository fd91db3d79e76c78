# A hinged rotor gained energy

**Found by.** An independent test of the physics.

**How it showed.** A ball that circled a hinge at 35 rad/s gained 10% in 30 s. Free welded pairs gained too.

**Cause.** Newton's method restarted from zero in every step and after every halving. In some bands of speed its first
correction just met the tolerance, and always left the anchor on the same side of the hinge, where the tension exerts a
torque.

**Fix.** The method continues from the last completed interval, and a large first correction from zero is followed by a
second one.

**Failed attempts.** Continuing alone left 2.3%.

**Test.** `HingedBallOrWeldedPairKeepsItsEnergy`: 14 of 40 seeds failed before.

**Cost.** Changes engine version 3.
