# A deposed leader took revocations back

**Found.** By an independent test of the HTTP API. A paused leader that continued while the other two members
were down made gateways accept a revoked admin, and routers a revoked link.

**Cause.** A node follows any leader while it knows none, and replaced its revocations with that leader's
older copy.

**Fix.** A map that precedes the current one is installed only after a majority has confirmed its sender. A
gateway or router keeps the union of the revocations of all its maps, and reports those that the controller
lacks, which stores them again. A leader answers a watch only after a majority has confirmed it, and a router
ignores a leader until it has answered a recent watch.

**Attempts and limits.** Ordering maps strictly by term was rejected on paper: a cluster on rolled-back disks
legitimately has lower terms. A gateway that starts while it reaches only an outdated sequencer takes that
one's map, but cannot issue tokens (bug-2.12-revocation-delay.md).

**Test.** `DeposedControllerTest`, `DeposedArenaLeaderTest`, `EmptyControllerTest` and
`RolledBackControllerTest` in tests/regression/test_revocation_coverage.py.

**Cost.** A watch takes one more round trip between sequencers. Emptying all sequencers no longer clears the
revoked subjects, unless gateways and routers restart too.
