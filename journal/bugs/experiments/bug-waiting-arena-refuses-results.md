# A waiting arena refused results, exports, saves and forks

**Found by** an independent test of the admission.

**How it showed.** While an arena waited for capacity and one page was open, those requests took 5 s and got 503: no two simulators had verified a tick that did not exist.

**Cause.** The gateway waits for the tick after the committed one, which may hold an acknowledged action. Only hibernated and suspended arenas were exempt.

**Fix.** A waiting arena without replicas is treated as the hibernated one that it is.

**Test.** `CurrentTick.IsTheCommittedOneWhileTheArenaWaitsWithoutReplicas`.
