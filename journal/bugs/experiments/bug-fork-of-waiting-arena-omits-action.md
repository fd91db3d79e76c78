# The fork of a waiting arena lacked an acknowledged action

**Found by** an independent test of the core: an arena that waited for capacity answered `pause` with 200, and its fork was not paused, in 5 of 5 runs.

**Cause.** [An earlier fix](bug-waiting-arena-refuses-results.md) took a waiting arena without replicas for a hibernated one, whose committed tick has everything. But an action is acknowledged
once it is scheduled for the next tick, which such an arena does not run. Saves, exports and results used the same tick.

**Fix.** The leader's description says whether the next tick has a scheduled command. The gateway then waits for that tick.

**Tests.** `CurrentTick.IncludesTheActionThatAWaitingArenaHasAcknowledged` and `Shedding.DescriptionShowsAnActionThatWaitsWithItsArena`.

**Cost.** From such an action until the arena starts, those requests get 503 after 5 s, unless they name an earlier tick.
