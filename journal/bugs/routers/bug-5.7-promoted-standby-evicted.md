# A student stayed `full` although a router had room

**Found by.** An independent test of the clients.

**How it showed.** When a router stopped, some of its students had no view for 10 s or more.

**Cause.** Their second router evicted standbys for arriving viewers with a retry time of 10 s. A client that had just
promoted that standby applied the time to its only path.

**Fix.** An eviction has no retry time. Only the refusal of a new standby, which cannot have been promoted, keeps it.
Released clients gain too.

**Test.** `Admission.EvictedStandbyHasNoRetryTimeBecauseItsClientMayHavePromotedIt`.

**Cost.** One further connection attempt for each evicted standby.

**Seed 50010449 has another cause.** See bug-5.7-full-router-omits-drained-router.md.
