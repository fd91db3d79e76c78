# One router with a wrong key or clock closed clients for good

**Found by.** A lead of a second independent test of the clients.

**How it showed.** A unit scenario confirmed it: one `unauthenticated` or `token_expired` stopped the client, although
its other routers would have served it.

**Cause.** Every error that is not retryable was taken for the cluster's answer.

**Fix.** These two errors stop a client once two different routers give them in a row, or its only one. A `SessionError`
with such a code leaves the decision to the view.

**Test.** `Reconnect.TokenErrorOfOneRouterNeedsTheConfirmationOfAnother`.

**Cost.** A client whose token has expired makes one more connection before it closes.
