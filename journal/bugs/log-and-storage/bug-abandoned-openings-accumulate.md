# Abandoned session openings accumulated while the object store was down

**Found by.** A review, and reproduced in the simulation.

**How it showed.** Clients repeat the opening of an evicted arena every few seconds. After 65,536 attempts, the partition refused every request that needed an archived arena.

**Cause.** A deferred opening noticed that its client had left only when it ran, and it ran only after a successful load.

**Fix.** After a failed load all deferred requests run, and only those whose clients still wait are deferred again.

**Test.** `ObjectStorage.AbandonedOpeningsDoNotAccumulateWhileTheStoreIsDown`.
