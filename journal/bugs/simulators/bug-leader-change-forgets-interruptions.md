# A leader change forgot the exits that suspend a large arena

**Found by** CI, in which `test_memory_crashes.py` failed now and then.

**How it showed.** After seven restarts of all simulators, an arena of 5,000 bodies was not suspended. On three saturated cores that happened in 7 of 14 runs.

**Cause.** The three failures whose logs were read each had leader changes, as eviction causes them on a busy host. The count of interruptions was only in the leader's
memory. A new leader also took none of the running replicas for loaded, so it missed the next interruption too. Simulators that thrash are just what slows a sequencer on the same host.

**Fix.** The leader logs the count with a replica change. It is no replicated state, so no format changes: each member remembers the newest one that it applied, like
the time of a suspension. A replica that has caught up counts as loaded.

**Rejected.** Counting the logged changes with `has_lost_majority`: those include cuts of the network, which must not suspend an arena.

**Tests.** `LargeArena.IsSuspendedAfterSixInterruptionsUnderChangingLeaders` and `test_memory_crashes.py`.

**Cost.** One record per interruption. A leader change in the 0.1 s before that record still loses one, and the other crash counts still restart with a leader.
