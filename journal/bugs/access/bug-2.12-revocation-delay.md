# A revoked subject was accepted after the answer

**Found.** By the project's independent check (independent-check.md). Other gateways accepted the subject
briefly after the 201, and a node that reached no sequencer did so without limit.

**Cause.** The answer waited only for the answering gateway's map, and an isolated node could still sign
tokens or relay frames.

**Fix.** Nodes report the position of their map, and the answer waits for all live ones. A gateway checks the
token again after the leader's answer, which follows that leader's map. It signs a token only after a majority
has confirmed the controller. A router takes no frames of an arena after 1 s without its leader.

**Attempts and limits.** An isolated gateway still shows its old map to a revoked admin, and an isolated
router its last, paused view. Closing that needs leases, which would end every view when the controller is
down. `IsolatedGatewayMapTest` and `IsolatedRouterViewTest` in tests/regression/test_known_issues.py show both,
and are expected to fail.

**Test.** `SlowGatewayTest` and `IsolatedGatewayTest` in tests/regression/test_revocation_coverage.py;
`RouterRevocations.RouterWithoutALeaderStopsSendingFrames`.

**Cost.** A revocation takes up to 0.75 s longer. `POST /v1/tokens` for a subject needs the controller.
Viewers of a router that reaches no sequencer must move.

## Second attempt

**Gateway: built and reverted.** Its map got a lease of 2 s, which any responsive sequencer renewed, and a revocation
waited for the leases of silent gateways. That refused the revoked admin. But an independent test of the change found that
`status --token` then showed nothing with all sequencers down, where it is promised to work. The gateway cannot tell
that outage from its own isolation, and the stated revocation delay allows the old map, so the lease was removed.

**Router: closing the view is impossible within the promises.** A router receives the same input, none, whether it is cut off
while a subject is revoked, or all sequencers are frozen and nobody is. In the second case it must keep telling every
viewer that the arena is paused, so it must in the first. The viewer gets no tick later than 1 s after the router lost
the leader, but can get the snapshot of that tick again.

## Further designs, none built

- **Asking other gateways and routers.** A node that is cut off from all nodes receives what it would if all others were
  frozen, and must then still answer `status` and report the pause. So this covers only partial cuts, and needs new links.
- **Answering a revocation only once every node has confirmed it.** The isolated node would serve the subject for as long
  as now, and any dead gateway or router would fail every revocation.

The argument holds for any design: a node's answer depends only on what it has received, which is the same in both cases.
