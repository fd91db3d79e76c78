# A drain counted an unready router as in service

**Found by.** A tester of the operator's tools.

**How it showed.** One of two routers had an outdated `token.key`. A drain of the other succeeded, and every class lost its
view.

**Cause.** The drain check, the handover of gateways and the targets of a router ignored `load.problem`.

**Fix.** All use `is_ready_for_handover()`, as do rebalancing and overflow. A problem that both nodes report does not count:
otherwise one partition without a leader would stop every handover. The order of URLs in a join is unchanged, since clients
try the next one.

**Test.** `test_drain_does_not_count_a_node_with_an_outdated_key`,
`HandoverTest.UnreadyRouterGetsViewersOnlyFromOneWithTheSameProblem`.

Cost: a drain can be refused during an election that only one of the two nodes has reported.
