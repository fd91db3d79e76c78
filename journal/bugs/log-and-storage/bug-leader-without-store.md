# One sequencer that could not use the object store kept its evicted arenas from waking (open)

**Found by.** An independent test of the operator's tools: with outdated credentials on one of three sequencers, 2 of 9 arenas got 503, and backups failed. With that node stopped, all worked.

**Cause.** Only a partition's leader reads the store, and a store error moves no leadership.

**Not built.** A leader cannot tell its own fault from the store's. If it resigned after failed reads, an outage of the store would move all leaderships in a loop, and end the epochs of running
classes, which never wait for the store. It needs a member's successful read as evidence, or reads through a member. Either is a new protocol, too large for the last change of this release.

**Test.** `EvictedArenaIsReadWhileOnlyItsLeaderCannotUseTheStore`, an expected failure (U36).
