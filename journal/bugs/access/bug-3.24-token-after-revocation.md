# A token signed right after a revocation was revoked

**Found.** By independent tests of the operator's tools and the HTTP API: `tickarena revoke ada && tickarena
token --subject ada` printed a token that got 401.

**Cause.** Times are whole seconds, and a revocation covers its own second. Only gateways knew to add one.

**Fix.** The gateway answers a revocation once that second has ended. That also holds for sign-in services.

**Test.** `CoverageTest.test_token_that_is_signed_right_after_a_revocation_is_valid`.

**Cost.** A revocation takes up to 1 s longer. A restored one does not wait.
