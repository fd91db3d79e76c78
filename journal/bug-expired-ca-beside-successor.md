# `wait` misses an expired CA beside a valid one (open)

**Found by.** An independent review.

**How it showed.** The signing CA expired beside an unused successor. `wait` succeeded, and a restarted sequencer refused to
start, in 2 of 2 runs.

**Cause.** `find_certificate_problem()` takes the latest expiry in `cluster.ca_file`.

**Fix.** None was attempted. A candidate: take the expiry of the chain that verifies the node's certificate.

**Test.** None yet.

Cost: none; nothing changed.
