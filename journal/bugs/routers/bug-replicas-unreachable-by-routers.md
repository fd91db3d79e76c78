# Replicas stayed on simulators that no router reached

- **Found by** an independent test of the core.
- **Symptom.** Two of an arena's simulators reached only one follower, and every router was cut from those three nodes. Commands
  were acknowledged for 70 s, but viewers got no frame and were told `stale`, although the routers reached two other simulators.
- **Cause.** The leader reached both simulators by a tunnel through the follower, so their replicas counted as healthy. Placement
  ignored the routers' links, and a tunnel has only one relay.
- **Fix.** Routers already report their missing links in the cluster map. A simulator that every live router has listed for 3 s is
  unreachable. An arena with two replicas on such simulators moves one, as for a drain, and placement avoids a second one. A single
  one stays, since it still verifies hashes.
- **Rejected.** Treating such a simulator as draining: in a cluster of three, arenas would then wake with only two replicas.
- **Tests.** `UnreachableReplicas.*` in `tests/unit/app/node/link_cut_test.cpp`.
- **Cost.** While such a cut lasts, the reachable simulators carry two replicas of each arena, even if they share a zone.
- **Later.** [A router that is cut while another is not](bug-cut-router-gets-no-frames.md) takes frames from that one.
