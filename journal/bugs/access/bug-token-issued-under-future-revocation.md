# `POST /v1/tokens` returned a token that no node accepted

**Found by.** A lead from an independent review; reproduced on real processes.

**Symptom.** After the restore of a revocation over 60 s ahead, the request succeeded for that subject.

**Cause.** A new token's `iat` follows its subject's revocation, and an `iat` that far ahead is refused.

**Fix.** The request fails with `conflict`, and names the subject and time.

**Test.** `test_no_token_is_issued_that_a_future_revocation_refuses`, which failed before the fix.

**Cost.** Such a token cannot be issued in advance.
