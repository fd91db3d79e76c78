# A replica on a slow host lagged without a bound

**Found by** an independent fault test, with busy loops on one simulator's core and an arena of 800 hinged bodies.

- With three simulators and 40 s of such a slowdown, the death of another simulator stopped the arena for 82 s.
- With four, a successor that was placed on the slow host stayed there beside an idle spare, so `tickarena wait` never succeeded.

**Causes.** Without a spare, a lagging replica was kept whatever its lag, and a simulator never skips to a newer checkpoint. Only a replica that had caught up once could count as lagging.

**Fix.**

- Once fewer than two other replicas are usable, or they disagree, a replica that is 3 s behind the stored checkpoint is rebuilt from it.
- A rebuild counts as lagging once its lag has grown by 10 s.

**Rejected by reading.** A rebuild at every checkpoint, needed or not, adds loads and subscriptions to a cluster that is already short of CPU time.
Replacing every rebuild that is behind the checkpoint never ends if a load takes longer than the interval, as on a narrow link.

**Tests.** `LaggingReplica.*` and `Replicas.RebuildThatFallsFurtherBehindIsReplaced`.

**Cost.** If all spares are slow, the third replica changes hosts at intervals of 10 s or more.
