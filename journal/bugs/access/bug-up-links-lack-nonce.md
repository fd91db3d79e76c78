# The links of `tickarena up` were refused

**Found by.** The SDKs' end-to-end tests, before any release.

**How it showed.** After links got a nonce, the three links that `up` prints answered 401 `token_revoked`.

**Cause.** `up` signs its own tokens for listed links, and the list has no nonce.

**Fix.** `up` keeps the gateway's token of each link in its data directory, and takes the nonce from it.

**Test.** `tests/e2e/up_links.test.js`.

**Cost.** The first start after an upgrade prints new links; the earlier ones stay valid.
