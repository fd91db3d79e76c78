# A router that was cut from two replicas got no frames while another reached them

**Found by.** The expected failure of [an earlier fix](bug-replicas-unreachable-by-routers.md).

**Cause.** Replicas move only from a simulator that no router reaches, and a router with students took frames only from replicas.

**Fix.** After 1 s without a frame and with fewer than two linked replicas, a router adds up to two other routers to the arena's sources, and drops them once the links return.
Two sources must still agree. A router's replica id is its node id, so the verifier keeps the two kinds of id apart.

**Rejected.** Moving replicas for one router: a router that reaches only two simulators would draw all arenas onto them. Tunnels through a router: both ends trust a relay for each other's identity.

**Cost.** The views stall for over 1 s, and then have one more hop.

**Still open.** Routers relay no sensor readings (`SensorReadingsResumeIfAnotherRouterReachesTheSimulators`). A router that reaches no replica needs two other routers, since one would be a single source.

**Test.** `UnreachableReplicas.ViewsResumeIfAnotherRouterReachesTheSimulators` and `ViewsResumeIfTwoOtherRoutersReachAllSimulators`.
