# A viewer could make its loop check 50 signatures a second

**Found by.** A review of the second release.

**How it showed.** By reading: every `OpenEpoch` with an invalid token was verified, and the connection stayed open.

**Cause.** Only the message rate limited it.

**Fix.** A connection may have 8 tokens verified, and then one every 5 s. Beyond that the open ends with `rate_limited`.
A verified token costs nothing again.

**Test.** `SharedConnection.RepeatedInvalidTokensAreNotVerified`.

**Cost.** None for a client that keeps its token.
