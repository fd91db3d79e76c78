# Errors of fast impacts on a damped floor (open)

**Found by** an independent review of the fix in bug-moving-bodies-pass-through.md, which caused the first two. Each repeated on a real cluster.

| Symptom | Random scenes before that fix | After it |
|---|---|---|
| A ball of 19 times a link's mass at 28 m/s opens a hinge by 0.49 m for 0.3 s | 7 of 5,000 | 18 |
| A kinematic wall that meets two colliding crates deflects one sideways at 1.5 m/s | 1 of 6,000 | 15 |
| A paddle at 3 m/s launches four inelastic balls 7.5% too fast | The same value | The same value |

**Cause.** Not established. The first two appear when the island is classified as undamped.

**Fix.** None was attempted. The earlier fix stays, because it reduced tunnelling from 717 to 189 of 7,000 scenes, errors at an
oncoming wall from 160 to 2 of 3,000, and errors in rows from 178 to 51 of 8,000.

**Tests.** The three expected failures of `damped_impact_test.cpp`.

**Cost** of the earlier fix, in the review's single runs on a loaded machine: up to 30% more step time for 200 to 400 bodies with rovers
at 10 m/s. With 4,900 fast bodies, the mean step rose from 9.3 to 15 ms, and the longest from 12 to 26 ms.
