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
