# A deposed leader took revocations back

**Found.** By an independent test of the HTTP API. A paused leader that continued while the other two members
were down made gateways accept a revoked admin, and routers a revoked link.

**Cause.** A node follows any leader while it knows none, and replaced its revocations with that leader's
older copy.

**Fix.** A gateway or router keeps the union of the revocations of all its maps, and reports those that the
controller lacks, which stores them again. So they also outlast a forced recovery or a restore while one such
node keeps running.

**Attempts and limits.** Ordering maps strictly by term was rejected on paper: a cluster on rolled-back disks
legitimately has lower terms.

**Test.** `DeposedControllerTest` and `EmptyControllerTest` in tests/regression/test_revocation_coverage.py.

**Cost.** Emptying all sequencers no longer clears the revoked subjects, unless gateways and routers restart
too.
