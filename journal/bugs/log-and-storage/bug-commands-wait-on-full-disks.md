# Commands got no outcome while full disks held the ticks

**Found by** an independent test of the core.

**Symptom.** With two of three disks full, 100 commands had no outcome after 30 s. All applied when space returned.

**Cause.** Queued commands expired only while the leader built an entry, and it builds none while the log refuses the last one.

**Fix.** They also expire at a tick deadline without an entry. The commands of the one tick that has already closed stay pending.

**Related.** [The view was reported as stale](bug-stale-view-on-full-disks.md), not as paused.

**Test.** `FullDisk.CommandIsRefusedWhileNoMajorityHasSpace`.

**Cost.** None.
