# A returning node exceeded the limit on evictions and noisy marks

**Found by** reading the controller, and confirmed in the simulation.

**How it showed.** A node is evicted or noisy and stops, a peer takes its slot, and the node returns. The map then named two of three
until the next comparison, for up to 0.5 s. Two of four sequencers stayed noisy until a mark expired, although the limit is one.

**Cause.** The limits were applied on a timer, to the map that had already been published. Noisy marks were removed only above a third
rounded up, also for sequencers.

**Fix.** The controller applies both limits to each map before it publishes that.

**Cost.** One more pass over the nodes for each map, and a second map after a change.

**Tests.** `ReturningOutlier.*`.

The independent check had tolerated excess marks for 60 s, and now tolerates none. It had also passed without any limit on evictions, and without
any mark. Now two sequencers stall in turn, and a mark is required. It failed for each of three planted bugs: no limit on evictions, none on marks, and no marks on simulators.
An eviction is not required, since it needs healthy peers. `Eviction.SecondSlowSequencerOfThreeIsEvictedOnlyAfterTheFirstReturns` tests that limit on any machine.
