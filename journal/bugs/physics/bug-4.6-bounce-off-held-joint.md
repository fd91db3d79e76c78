# A ball did not rebound from a held paddle

**Found by.** An independent test of the world, on a real cluster.

**How it showed.** It left at 0.065 instead of 2 m/s.

**Cause.** Impacts were solved without the rows of limits and motors.

**Fix.** A reached limit takes part. A motor takes part with the impulse of one step; if that does not suffice, the
impact is solved without it.

**Test.** `MechanismProperty.BallReboundsFromAPaddleThatALimitOrMotorHolds`.
`WeakMotorOrLimitBehindDoesNotResistAnImpact` guards the other direction, and passes on version 2.

**Cost.** Engine version 3.
