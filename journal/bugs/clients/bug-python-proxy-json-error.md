# A proxy's JSON error raised `TypeError` in Python

**Found by.** A reading of the SDK, confirmed by a second independent test of the clients.

**How it showed.** One 502 with the body `{"error": "Bad Gateway"}` failed a join, or silently ended the task that joins
again.

**Cause.** The SDK indexed any JSON body as a gateway's error.

**Fix.** Both SDKs accept only an error object with a string code and message, and report anything else as
`unavailable`.

**Test.** `tests/e2e/client_lifecycle.test.js`: "a client outlasts the responses of a captive portal".

**Cost.** None.
