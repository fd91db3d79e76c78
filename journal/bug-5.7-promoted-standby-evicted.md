# A student stayed `full` although a router had room

**Found by.** An independent test of the clients.

**How it showed.** When a router stopped, some of its students had no view for 10 s or more.

**Cause.** Their second router evicted standbys for arriving viewers with a retry time of 10 s. A client that had just
promoted that standby applied the time to its only path.

**Fix.** An eviction has no retry time. Only the refusal of a new standby, which cannot have been promoted, keeps it.
Released clients gain too.

**Test.** `Admission.EvictedStandbyHasNoRetryTimeBecauseItsClientMayHavePromotedIt`.

**Cost.** One further connection attempt for each evicted standby.

**Seed 50010449 has another cause.** With only this fix on c174df9, it still fails. One of its two routers is truly full.
The other began to drain a second before the schedule cancelled that drain, and serves nobody afterwards. Why the
cancellation had no effect was not found. On later code the seed draws another schedule, so its pass proves nothing.
