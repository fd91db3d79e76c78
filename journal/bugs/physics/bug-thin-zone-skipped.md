# Rovers crossed a thin finish line unscored

**Found by.** An independent test of the world, on a real cluster.

**How it showed.** Six of eight rovers crossed a line of 2 cm and kept the score 0.

**Cause.** A body's path was sampled every 1/16 m, and a scene may have zones of 1 cm.

**Fix.** Engine 5 intersects the path with the zone, in integers. A line is not convex, so a path can also leave and enter it within a step.

**Failed attempt.** The first version looked for such a gap only if both ends of the path were inside. The reference found a ball that left a line, crossed it again and ended outside, in the first seed.

**Test.** `ScoringTest.ScoresOfRandomScenesEqualThoseOfAGeometricReference` clips each path against the zones in floating point.

**Cost.** Engine version 5. A rule still fires at most once per body and step, and the search for a gap ends after 16 segments.
