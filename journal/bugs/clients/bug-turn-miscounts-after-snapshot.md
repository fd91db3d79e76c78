# A turn miscounted its revolutions after a snapshot

**Found by** a sweep of moves through outages. Without damping, a turn of 900 degrees through an outage of 150 ticks reported success at 1,260.

**Cause.** A snapshot has the rover's angle, but not the revolutions of the frames that it skips. The estimate assumed the default floor, because a view has no damping.

**First fix, removed.** The move measured the damping with a short turn, and estimated the skipped rotation. That was right in 1,260 undisturbed turns, but a push, an obstacle or a
second snapshot still gave success with a wrong count. Checking the estimate against the snapshot's angle was not built: a push can add whole revolutions.

**Fix.** The client cannot know the count, so it no longer estimates it. After skipped steps the rover takes the shorter way to its target heading, and a turn by an angle ends as
`interrupted`. Drives and turns to a heading have no count, and succeed. A lost connection whose frames arrive later skips nothing.

**Cost.** A turn through a snapshot returns false also if nothing disturbed it, and one of over 180 degrees may then lack or exceed whole revolutions.

**Later.** A review found that the tests now expected that false. If two consecutive steps and the snapshot show the same angle, the rover has rested, and the turn succeeds. The same angle alone
would not do: at 360 degrees per second, a rover shows it again after 60 steps. Nothing else proves a count, because a push can add 1.7 rad in each step. Success for every turn of
up to 180 degrees was not built: a rover can coast through whole revolutions. The tests require success unless the rover rotated unseen, and every success must have the exact count. The rest is U38.

**Tests.** Expected to fail: `UndisturbedTurnSucceedsThroughASnapshot`. In `RoverMotionFaults`: `TurnThatIsPushedInAnOutageSucceedsOnlyWithAKnownRevolutionCount`, `TurnThroughASnapshotReachesItsHeadingOnAnyFloor`, `TurnToAHeadingSucceedsThroughASnapshot`,
`TurnSucceedsThroughASnapshotWhileTheRoverRests`.
