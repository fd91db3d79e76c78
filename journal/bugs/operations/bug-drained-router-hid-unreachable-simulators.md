# A drained router kept replicas on simulators that no serving router reached

- **Found by** an independent review of the fix for [unreachable replicas](../routers/bug-replicas-unreachable-by-routers.md).
- **Symptom.** The only router in service was cut from two simulators that a drained router reached. 6 of 12 views stopped until the
  drained router's process ended.
- **Cause.** The links of every live router counted.
- **Fix.** A draining router counts only while no other router is ready to take its viewers. The views resume in about 4 s.
- **Test.** `UnreachableReplicas.ViewsResumeIfOnlyADrainedRouterReachesTheSimulators`.
- **Cost.** The links of a drained router do not count even while it admits the viewers of full routers.
