# Arenas that exceed the memory of simulators were not suspended

**Found by.** An independent review.

**How it showed.** A watchdog killed simulators above a memory limit. Four arenas of 5,000 bodies were not suspended after
219 exits in 90 s, and a small arena ran 35 of 1,200 ticks.

**Cause.** Only exits during an isolated run count, and verified suspect ticks clear the counts. The test shows that for
exits shortly after those ticks. The original run was not traced.

**Fix.** The leader counts interruptions: exits that leave an arena without two replicas, on a simulator that had loaded it. Each
adds the arena's memory, from the body count in a replica's first reports. Six suspend an arena of 5,000 bodies, and 27 one of 1,000,
so the largest stop first without coordination between leaders. 10 s of ticks reset the sum. An interruption within 10 s of a trial counts
six times. From the fifth suspension on, trial delays are spread, so that arenas return one by one.

**Rejected.** The kernel's `oom_kill` counter would tell these exits from other kills, but misses those of `systemd-oomd` and watchdogs.
Counting exits instead of interruptions gives two or three per restart of all simulators, by timing.

**Measured** with a watchdog at 34 MiB of anonymous memory and a restart delay of 1 s, four arenas of 5,000 bodies and one of 20, for 90 s on three
shared cores, one run each: 231 exits before and 41 after. The small arena ran 243 and 4,678 of 5,417 ticks. The gain of the spread was not measured.

**Tests.** `test_memory_crashes.py`, in which kills replace the memory limit, and `LargeArena.*`.

**Cost.** Six restarts of all simulators in quick succession suspend a healthy arena of 5,000 bodies for 4 s.
