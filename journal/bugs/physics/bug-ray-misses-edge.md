# A ray misses a box whose edge it follows

**Found by** an independent test of the clients, in one run.

**How it showed.** With the rover at (0, 0) and a static 1 m box at (3, -0.5), `measureRange()` gave 19.5 m. The code panel and
the exact sensor gave 2.5 m. With the box at (3, 0.5), all three agreed.

**Cause.** `find_crossing()` in view_queries.cpp, which both SDKs use, counts a vertex on the ray as below it. At other angles than 0,
the rounding of the sine decided, also for a circle's tangent, and also in the code panel's ray_cast.ts.

**Fix.** In both, a ray hits a vertex or circle that it misses by at most 0.05 mm, which is the sensor's margin.

**Limit.** The view rounds positions and sizes, so within its documented 4 mm of an edge the two rays can still differ. Widening the shapes
by that much would stop a ray that runs beside a wall.

**Test.** `ViewRay.HitsABodyThatItGrazesOnEitherSide`, and "a ray that grazes a body has the sensor's range" in
tests/e2e/code_panel.test.js.

**Cost:** none.
