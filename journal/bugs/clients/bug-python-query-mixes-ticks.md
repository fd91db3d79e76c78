# One Python query mixes ticks

**Found by** an independent test of the clients, in one run without a control.

**How it showed.** 200 boxes and 200 polygons with equal x moved at 10 m/s. In 10 of 300 calls, `get_bodies()` returned
positions up to 0.67 m apart.

A later test got 0 from `measure_range()`, its own new rover, 6 times in 7 resets of a busy loop.

**Cause.** `get_bodies()` queries each polygon again for its vertices, and the connection's lock is released between
the queries. `get_joint_angle()` and `measure_range()` also combine two queries.

**Fix.** All three hold the lock across their queries. `get_bodies()` builds its tuples afterwards. The same scene gave mixed positions
in 35 and 44 of 300 calls before, and in 0 of 600 after. TypeScript's queries are synchronous on the thread that applies frames, and
the code panel reads one copy, so neither has the bug.

A developer's review found that `close()` in a signal handler releases the lock, so the query that it interrupted still mixed ticks.
Such a query now runs again, on the closed client's final view.

**Test.** `test_composite_query_reads_one_tick` and `test_query_that_close_interrupts_reads_one_tick` in sdk/python/tests/test_sdk.py.

**Cost:** A frame waits for the whole query, about 0.5 ms with 200 polygons. In a loop of queries the view still advanced by 60 ticks/s,
also on one core. More signals arrive under the lock (bug-python-signal-handler-wait.md).
