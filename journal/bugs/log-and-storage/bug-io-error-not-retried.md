# The SDKs did not retry `io_error`

**Found by.** A lead of a second independent test of the clients.

**How it showed.** By reading: a join failed at once on `io_error`, which the protocol lists as retryable.

**Cause.** Both SDKs' lists of retryable codes lacked it.

**Fix.** They have it.

**Test.** `tests/e2e/client_lifecycle.test.js`: "a join is repeated after io_error".

**Cost.** None.
