# One Python query mixes ticks

**Found by** an independent test of the clients, in one run without a control.

**How it showed.** 200 boxes and 200 polygons with equal x moved at 10 m/s. In 10 of 300 calls, `get_bodies()` returned
positions up to 0.67 m apart.

**Cause,** by reading. `get_bodies()` queries each polygon again for its vertices, and the connection's lock is released between
the queries. `get_joint_angle()` and `measure_range()` also combine two queries.

**Open.** No fix was tried, and no test shows it. Holding the lock across the queries should fix it.

**Cost:** none.
