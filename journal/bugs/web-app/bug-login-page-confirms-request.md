# A login page confirmed a revocation

**Found by.** An independent test of the clients.

**How it showed.** `revokeLink()` and `revoke_link()` succeeded when a proxy's login page answered, and the link still
joined.

**Cause.** The methods without a result accepted any 2xx response, and an export any body.

**Fix.** Those methods require status 204, and no request accepts HTML. The error is `malformed`.

**Test.** `tests/e2e/client_lifecycle.test.js`: "a login page confirms no revocation and is no export".

**Cost.** None.
