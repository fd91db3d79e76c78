# A second fault stops views while no router reaches two simulators

An independent review of the fix for [unreachable replicas](../routers/bug-replicas-unreachable-by-routers.md) found
these cases on real processes. Each needs the cut described there, and loses no command.

- **A drain of one of the two reachable simulators** stopped all 12 views until it was cancelled. A drain moves a replica to the best
  simulator in service, even the arena's second unreachable one. Fixed: it waits instead, which also delays a graceful stop.
  Test: `UnreachableReplicas.DrainKeepsTwoReachableReplicas`.
- **A cut that begins while the controller is down** stopped 5 of 10 views until the controller returned. Only its maps carried the
  routers' missing links. Fixed: without a current map, a router sends them to the leaders of its arenas. Test: `UnreachableReplicasWithoutController.ViewsResume`.
- **A restart or 4 s pause of the only router** caused gaps of 3.3 to 4.3 s for 1 to 3 of 12 arenas, in 7 of 9 trials. Without a
  router's report, all simulators count as reachable, so zone balancing moves replicas back. They leave again 3 s after the next
  report. Fixed: without a live router, the last verdict stays. Test: `UnreachableReplicas.ReplicasDoNotReturnWhileAllRoutersArePaused`.
