# `wait` misses an expired CA beside a valid one

**Found by.** An independent review.

**How it showed.** The signing CA expired beside an unused successor. `wait` succeeded, and a restarted sequencer refused to
start, in 2 of 2 runs.

**Cause.** `find_certificate_problem()` takes the latest expiry in `cluster.ca_file`.

**Fix.** Each load of the files records the first expiry in the chain that verifies the node's certificate, which includes
intermediate CAs. The chain is verified again for the second after that expiry, until that fails. The first chain alone would
raise a false alarm if the file also holds a renewal of the same CA.

**Test.** `test_expired_issuer_beside_an_unused_successor_is_reported`. `test_issuer_that_expires_beside_its_renewal_is_ignored`
guards against the false alarm.

**Cost:** one more verification per load. The problem now begins with `the node's issuer in cluster.ca_file`.
