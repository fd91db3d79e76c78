# A ray misses a box whose edge it follows

**Found by** an independent test of the clients, in one run.

**How it showed.** With the rover at (0, 0) and a static 1 m box at (3, -0.5), `measureRange()` gave 19.5 m. The code panel and
the exact sensor gave 2.5 m. With the box at (3, 0.5), all three agreed.

**Cause,** by reading. `find_crossing()` in view_queries.cpp, which both SDKs use, counts a vertex on the ray as below it.

**Open.** No fix was tried, and no test shows it. Counting such a vertex in `intersect_polygon()` should fix it.

**Cost:** none.
