# Revocations missed descendants

**Found.** By an independent test of the HTTP API. Links that a revoked guest teacher or admin had created
stayed valid, and so did links behind an expired link whose parent was revoked.

**Cause.** A token named only the first subject of its chain, and a link from `POST /v1/tokens` named none.
Creating a link erased expired ones, and with them the path to their children.

**Fix.** A link's token lists the hashes of all other subjects that created links of its chain (`delegators`),
and has its creator's `iat`. Entries of version 2 erase no link that has a child.

**Attempts and limits.** Links of earlier releases do not record their creator, so only revoking them or their
parent covers them. `LinkWithoutCreatorTest` in tests/regression/test_known_issues.py shows it, and is expected
to fail.

**Test.** `CoverageTest` in tests/regression/test_revocation_coverage.py;
`AccessRecords.FullListKeepsTheExpiredParentOfAValidLink`.

**Cost.** A chain has at most 48 guest teachers, so that a token stays within 3,072 bytes.

**Why old links cannot be covered.** On 0.1.0 and on 0.2.0, two guests of one teacher link each created a link. The two
tokens differed only in their link ids, and neither guest's subject was in any file of the cluster. Exchanging the guests
therefore gives the same tokens and data, so a rule that ends one guest's link also ends the other's, which must keep
working. A link from `POST /v1/tokens` names no subject at all. After the upgrade, revoking the teacher link ended both
guests and all their links; that step is needed anyway, since a revoked guest who has the link can join again.
