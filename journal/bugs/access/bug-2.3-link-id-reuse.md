# A new link revived a lost one

**Found.** By independent tests of the operator's tools and of the cluster. After a restore or a forced
recovery, the next link took the id of a revoked teacher link, whose token then worked. A test of the clients
found that routers accepted the lost link even before that.

**Cause.** A token named its link by a counter that goes back with the record. Routers took an id above the
last one for a new link, and had no list at all until something was revoked.

**Fix.** A link has a random nonce in its record and its token. Earlier links and their tokens have 0, so they
match each other and no new link. Routers always get the valid links with their nonces. A viewer whose link is
not among them gets nothing until the leader has answered a watch that was sent after its token arrived.

**Attempts and limits.** A token also names an arena, whose id no longer repeats, and a subject, which is
random or chosen by its issuer. No token names a participant id.
The first version broke the links that `tickarena up` prints, which it signs itself without the nonce; the
end-to-end tests showed that.

**Test.** `LostLinkTest` in tests/regression/test_revocation_coverage.py; `RouterRevocations`;
tests/independent/harness/stale_tokens.py.

**Cost.** Format version 2, and a longer token. The first viewer of a new link on a router waits for one round
trip to the leader, and gets `unavailable` after 3 s without one.
