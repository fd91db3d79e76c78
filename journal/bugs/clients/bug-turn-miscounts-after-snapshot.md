# A turn miscounted its revolutions after a snapshot

**Found by** a sweep of moves through outages. Without damping, a turn of 900 degrees through an outage of 150 ticks reported success at 1,260.

**Cause.** A snapshot has the rover's angle, but not the revolutions of the frames that it skips. The estimate assumed the default floor, because a view has no damping.

**Fix.** If the count depends on the damping, the move first measures it: it turns for three steps and lets the rover coast. The loss of speed for each radian is the damping, whatever the
pauses or lost readings. The speed at the snapshot would not do, since a rover that has stopped fits any damping above about 0.4.

**Limit.** A collision during the outage, or a second snapshot before the measurement, can still give a wrong count, since no reading has the skipped revolutions.
Expected failure: `RoverMotionFaults.SnapshotAddsNoRevolutionAfterAPush`.

**Test.** `RoverMotionFaults.SnapshotAddsNoRevolutionOnAnyFloor`: 1,260 turns at seven dampings.
