# A slider at its limit braked a rotor

**Found by.** An independent test of the physics.

**How it showed.** A rod with a bead at its travel limit lost 3.8% of its energy in 30 s at 25 rad/s.

**Cause.** Only rigid rows were corrected for the curvature of their path.

**Fix.** Loaded limits are corrected too. They do not count for convergence, so they require no further iteration.

**Test.** `SliderAtItsLimitDoesNotBrakeARotor`: 12 of 16 seeds failed before.

**Cost.** Changes engine version 3.
