# Students who woke an upgraded arena were never silent

**Found by** an independent test of the upgrade: of two silent students in an arena of 0.4.0, `start_round` listed only the second as absent.

**Cause.** The leader asked for a session's silences only if the arena had engine 5 at the opening, which precedes the tick that upgrades it.

**Fix.** The cluster's engine version counts too.

**Remaining (W11).** A session that is open during the finalization has had its answer. Its relay cannot read the cluster version on its own thread, asking earlier would use a new message below version 6, and ending all epochs would interrupt every class.

**Cost.** None. **Tests.** `SilenceAfterUpgrade.*`.
