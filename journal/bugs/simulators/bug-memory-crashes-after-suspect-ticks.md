# Arenas that exceed the memory of simulators are not suspended (open)

**Found by.** An independent review.

**How it showed.** A watchdog killed simulators above a memory limit. Four arenas of 5,000 bodies were not suspended after
219 exits in 90 s, and a small arena ran 35 of 1,200 ticks.

**Cause.** Only exits during an isolated run count, and verified suspect ticks clear the counts. The test shows that for
exits shortly after those ticks. The original run was not traced.

**Fix.** None was built. Counting later exits would blame every arena on those simulators alike, and repeated restarts of
all simulators would again suspend healthy arenas. A fix needs the memory of each replica, which no simulator reports.

**Test.** `test_memory_crashes.py`, an expected failure, in which kills replace the memory limit.

Cost: none; nothing changed.
