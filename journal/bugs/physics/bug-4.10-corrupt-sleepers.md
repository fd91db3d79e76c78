# Two corrupt sleeping bodies outvoted the correct replica

**Found by.** The cluster simulation.

**How it showed.** Two replicas with different displacements of one sleeping body agreed that it was absent from a
collision.

**Cause.** The hash read a sleeping body once in 512 steps, and never while the arena was paused.

**Fix.** Every hash reads the pose and velocity of every body, and the scrub advances with the tick while paused. The
fault injector again corrupts sleeping bodies on any replica. Hashing only the sleepers in pairs would have been
cheaper, but sensors read the others.

**Test.** `WorldProperty.CorruptionsOfOneSleepingBodyGiveDifferentHashesAtOnce`, and the cluster simulation.

**Cost.** Engine version 3. A tick of 5,000 sleeping bodies took 12 instead of 2.5 us, in one run each on a busy
machine.
