# A router hands no viewers to a peer with an expired certificate (open)

**Found by.** An independent review.

**How it showed.** On SIGTERM of the only router with a valid node certificate, 0 of 20 viewers got a `Redirect`, although a
peer served frames. Before 4e830fd, all 20 did.

**Cause.** `is_ready_for_handover()` refuses a target with any problem that the source lacks, including an expired certificate.

**Fix.** None was attempted. A candidate: exempt that problem, which a node reports only if it has no other.

**Test.** None yet.

Cost: none; nothing changed.
