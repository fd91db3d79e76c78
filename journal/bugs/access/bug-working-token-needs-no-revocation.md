# A working token was said to need no revocation

**Found by.** An independent test of the operator's tools.

**Symptom.** `revoke --by-token` failed with "token needs no revocation" for a token whose `nbf` was over 60 s ahead, or whose sign-in key
only another gateway had. Both then worked.

**Cause.** Every failure of the token's verification had that message.

**Fix.** Only an expired or revoked token has it. For any other, the error says that nothing was revoked, and to revoke the subject.

**Test.** `test_only_an_expired_or_revoked_token_needs_no_revocation`, which failed before the fix.

**Cost.** None. Such a token still cannot be revoked with `--by-token`.

## A future `iat`

An independent review found that the advised revocation misses a token whose `iat` is ahead, because it covers only tokens issued until
now. The error now prints `iat` and the request that covers it (`test_advice_for_a_future_iat_revokes_the_token`, which failed before).
Storing that time unasked was rejected: an `iat` in milliseconds would lock its subject out permanently.

**Cost:** none.
