# Both SDKs said `unavailable` for a request that took effect

An independent fault test killed a gateway while it waited for the tick of a score correction. Both SDKs raised `unavailable`, which means that nothing
changed, and the documented retry counted twice. They mapped every broken connection, and a proxy's 502 and 504, to that code.

A change now fails with `timeout` unless it provably was not sent: the connection or its certificate failed, or a proxy answered 503. A browser does not say
why a request failed, so there every network error of a change is `timeout`. Joins and imports keep `unavailable`, because a second copy is harmless.

Test: tests/e2e/repeated_requests.test.js.
