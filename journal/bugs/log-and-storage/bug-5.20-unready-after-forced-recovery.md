# A member stayed unready after a forced recovery

**Found by** the simulation (seeds 40068394 and 40091027 at 36f88df).

**Symptom.** It reported that another member was recovered by force while its majority worked.

**Cause.** The returning nodes completed an ordinary election just as the generation began.

**Fix.** The [wait for stable responders](bug-1.15-two-forced-survivors.md) lets that election cancel the request. The
simulation no longer restarts such members, and its random faults last as long after a schedule as without one.

**Tests.** `LostMajority.ForcedRecoveryDoesNotRaceWithAnOrdinaryElection`.

**Cost.** None beyond that wait.
