# A CA's late renewal is reported as expired

**Found by** an independent review of the fix in bug-expired-ca-beside-successor.md, which caused it.

**How it showed.** A CA file held a CA, and a renewal that became valid 3 s after that CA's expiry. After the gap, `status` still
said "has expired" and `wait` failed, although a restarted sequencer rejoined.

**Cause.** `verify_own_certificate()` computes one expiry time when the files are loaded, and stops at the first gap.

**Fix.** Once that time has passed, each report verifies the loaded chain at the current time. The result is not stored, so it
also follows a clock that is set back into the gap.

**Test.** `test_renewal_that_starts_after_a_gap_ends_the_problem` and `test_gap_and_expiry_of_the_renewal_are_reported`. Both failed before.
The first one raced with the node's next report, for which `wait` prints the old problem. It now checks after a successful `wait`.

**Cost:** up to three chain verifications per report, four times a second, from the first expiry until the next reload.
