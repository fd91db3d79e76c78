# Rays passed through a seam

**Found by.** An independent test of the world, on a real cluster.

**How it showed.** A sensor saw through a wall of two boxes, and a struck ball passed through it.

**Cause.** A ray on the line of an edge missed both boxes. Rounding leaves a real gap between rotated ones.

**Fix.** A ray also tests each shape widened by 0.05 mm, or by 12.5 mm for the center of a body. The struck ball now
also gets a contact with the wall (bug 4.9).

**Failed attempts.** At first a ray that ended just before a surface hit the widened shape, so a reading depended on the
ray's length. `RoverSensor.MatchesTheEngineOfARebuiltReplica` showed that.

**Test.** `ImpactSequenceProperty.RayAlongASeamHitsTheWall` and `StruckBallReboundsFromASeam`.

**Cost.** Engine version 3.
