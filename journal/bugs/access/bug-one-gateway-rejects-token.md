# One gateway with a wrong key or clock closed clients for good

**Found by.** An independent test of the clients.

**How it showed.** After a 1 s outage of the routers, a background join reached a gateway that had missed a key
rotation, and the client closed with `unauthenticated`.

**Cause.** Both SDKs took one gateway's token error as final.

**Fix.** `unauthenticated` and `token_expired` close a client only after 16 consecutive joins during which no router
answered. Otherwise the routers decide. Two agreeing URLs would not do, since one load balancer hides all gateways.

**Test.** `tests/e2e/client_lifecycle.test.js`: "a client outlasts one gateway's rejection of its token".

**Cost.** A client with an expired token and no reachable router closes later.
