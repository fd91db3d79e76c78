# A join returned without a rover if the arena was suspended at that moment

**Found by.** A lead of an independent test of the clients.

**How it showed.** With a proxy that refused the first claim as `suspended`, both SDKs returned a student without a
rover.

**Cause.** A join repeated its claim only after a retryable error, but a suspension can end.

**Fix.** The join also repeats that claim, within its timeout.

**Test.** `tests/e2e/client_lifecycle.test.js`: "a join repeats a claim that a suspended arena refused".

**Cost.** A student's join of an arena that stays suspended times out.
