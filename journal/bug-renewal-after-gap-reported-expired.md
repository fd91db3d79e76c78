# A CA's late renewal is reported as expired (open)

**Found by** an independent review of the fix in bug-expired-ca-beside-successor.md, which caused it.

**How it showed.** A CA file held a CA, and a renewal that became valid 3 s after that CA's expiry. After the gap, `status` still
said "has expired" and `wait` failed, although a restarted sequencer rejoined.

**Cause.** `verify_own_certificate()` computes one expiry time when the files are loaded, and stops at the first gap.

**Fix.** None was attempted. The earlier fix stays, because a missed expiry was worse than this false alarm.

**Test.** `test_renewal_that_starts_after_a_gap_ends_the_problem`, expected to fail.

**Cost:** none.
