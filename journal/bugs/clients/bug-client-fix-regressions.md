# Regressions of the fixes for rays, Push, Stop and Python's waits

**Found by** an independent review of those fixes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A ray stopped between two crates 6 m apart | Two near misses counted as a seam wherever they were | Only a slit of under 8 mm (26 mm between movable bodies) is closed | view_queries_test.cpp, code_panel.test.js |
| Among 2,000 moving balls, 17 of 20 short drags sent no force | Push waited for masses from `/objects` | The fix of bug-push-oscillates.md is undone | "a pushed light body settles at the pointer" is expected to fail |
| Stop and the next Run hung in a paused arena | A brake over the quota was repeated without a bound | While paused, it is repeated once | web_programs.test.js |
| By reading, a short Python wait timed out after an outage | The catch-up outlasted `timeout_s` | The wait returns at its timeout if its ticks have arrived | test_tick_waiters.py |

**Leads, not run.** `asyncio.wait_for` around a wait can still time out after an outage. While paused, Stop does not brake if 16 holds
remain that it cannot free.

**Cost.** Light bodies oscillate under Push again.
