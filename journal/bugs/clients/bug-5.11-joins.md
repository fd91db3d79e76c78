# A captive portal closed clients, a join exceeded its timeout, and one name got two rovers

**Found by.** An independent test of the clients.

**How it showed.** A login page for 3 s closed both SDKs for good. A join with a timeout of 2 s took 10 s on a frozen
gateway. Two programs that started together, or Weiß and WEISS, got two rovers.

**Cause.** Any error of a repeated join that was not retryable closed the client, and JSON of another form ended
Python's task. The timeout was checked only between requests. The last writer replaced the stored identity, and lower
case does not fold case.

**Fix.** Only a gateway's refusal of the token, or `not_found`, closes a client, and only the former replaces a stored
identity. One deadline bounds the whole join. A new identity is stored with `link()`, and the programs that lose adopt
the winner's. Keys fold case; those of 0.2.0 are still read.

**Test.** `tests/e2e/client_lifecycle.test.js`: "a client outlasts the responses of a captive portal", "a join's timeout
ends ..." and "concurrent joins and the cases of a name ...".

**Cost.** One more small file for each replaced identity.
