# A restart of simulators admitted waiting arenas

**Found by** an independent fault test. A full cluster went from 10 to 27 arenas and 152% of its memory. At its limit on cores it went from 2 to 12, and the first class ran at 16 ticks/s.

**Causes.** An awake arena reserves nothing for a missing replica, so what a dead process had used counted as headroom. And without any simulator the limit was 0, of which an arena needs at most half.

**Fix.** After a simulator's link closes, a sequencer uses no more headroom than it saw in the second before. That ends 3 s after the map shows no arena that lacks a replica, and after at most 30 s. [A second fix](bug-outage-spends-headroom-repeatedly.md) completes this one.

**Failed first.** Ending the limit as soon as the replicas were back, and applying it to memory only while the limits were known. A restart of all simulators still led to 132% and 147%.

**Rejected.** Reserving the expected memory of missing replicas. The estimate is three times the use of a resting world, so a cluster at a third of its limit would admit nothing while one of three simulators is down.

**Measured**, one run each: the number of arenas stayed at 10, 11 and 65 in three tests of memory, and at 3 in that of cores.

**Remaining (U32).** A longer outage, and a sequencer that starts during one, have no earlier headroom to keep.

**Cost.** After the loss of a simulator, a full cluster can take up to 30 s to use the capacity of classes that end. **Tests.** `FullMemory.*` and `FullCores.*`.

**The first limit, 60 s, was too long.** In the independent check's `overload` variant, one of three simulators died, the running arenas were deleted, and three others still waited a minute later.
The limit is now 30 s, which still covers a restart. `FullMemory.MemoryOfASimulatorThatStaysDownIsUsedAfterHalfAMinute` shows it. A better fix would add what ended arenas free to the earlier headroom, but no load report separates that from what the exit freed.
