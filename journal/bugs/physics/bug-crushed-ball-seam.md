# A crushed ball passed through a seam

**Found by.** An independent review of engine version 3 before its release, on a real cluster.

**How it showed.** A kinematic piston pushed a ball through the seam of two flush walls.

**Cause.** The ray of the ball's center began inside the widened polygons, so it did not hit them.

**Fix.** The ray is widened instead: two parallel rays, one at each side, test the exact polygon.

**Test.** `ImpactSequenceProperty.CrushedBallDoesNotPassThroughASeam`.

**Cost.** Changes engine version 3. Three instead of two intersections per ray and polygon.
