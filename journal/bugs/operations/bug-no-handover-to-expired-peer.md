# A router hands no viewers to a peer with an expired certificate

**Found by.** An independent review.

**How it showed.** On SIGTERM of the only router with a valid node certificate, 0 of 20 viewers got a `Redirect`, although a
peer served frames. Before 4e830fd, all 20 did.

**Cause.** `is_ready_for_handover()` refuses a target with any problem that the source lacks, including an expired certificate.

**Fix.** That problem is exempt. A node reports it only if it has no other, so an expired router that has lost its link to a
leader, or reaches fewer than two simulators, still gets no viewers. Gateways, rebalancing and the drain check share the rule.

**Test.** `test_router_with_an_expired_certificate_gets_viewers`.

**Cost:** the last router or gateway with a valid certificate can be drained. `wait` still fails until the renewal.
