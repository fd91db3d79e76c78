# A ball passed through a fast paddle

**Found by.** One run of the library.

**How it showed.** A ball and a paddle met at 55 m/s each, and the ball ended behind it.

**Cause.** The displacement was corrected for the uncapped rebound, but the ball then moved at 60 m/s.

**Fix.** The correction uses the capped change of velocity.

**Test.** `ImpactSequenceProperty.BallStaysInFrontOfAFastPaddle`.

**Cost.** Engine version 3.
