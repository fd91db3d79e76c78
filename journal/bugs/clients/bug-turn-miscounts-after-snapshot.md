# A turn miscounts its revolutions after a snapshot (open)

**Found by** a sweep of moves through outages. Without damping, a turn of 900 degrees through an outage of 150 ticks reports success at 1,260.

**Cause.** A snapshot has the rover's angle, but not the revolutions of the frames that it skips.

**Expected failure.** `RoverMotionFaults.SnapshotAddsNoRevolutionWithoutDamping`.
