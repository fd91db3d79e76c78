# Simulators stayed unreachable after a cut that outlasted the controller

- **Found by** an independent review of the fix for [unreachable replicas](../routers/bug-replicas-unreachable-by-routers.md), which caused it.
- **Symptom.** The controller failed during a cut between the routers and two simulators, and the cut then ended. With simulators in
  zones 1, 2, 3 and 3, all 21 arenas had two replicas in zone 3 after 70 s, and its loss stopped each view for 1 s.
- **Cause.** Only a new cluster map changed the set of unreachable simulators.
- **Fix.** While the controller has no leader, a sequencer counts a simulator as reachable if it has direct links to it and to a
  router, since it can then relay between them. In the same case, 1 of 22 arenas had yet to move after 70 s.
- **Rejected.** Letting the set expire: during a cut that lasts, zone balancing would move replicas back and stop their views.
- **Test.** `UnreachableReplicasWithoutController.ZonesAreSeparatedOnlyAfterTheCutEnds`.
- **Cost.** None.
