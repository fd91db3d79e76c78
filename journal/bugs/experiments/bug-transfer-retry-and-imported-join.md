# A long transfer got no retry, and a join of an imported arena timed out

**Found by.** An independent test of the clients, as leads.

**How it showed.** In both SDKs, an import or export that was interrupted after over 15 s failed at once. A join of an imported
arena waited for its whole timeout.

**Cause.** The 15 s for retries began with the first attempt. The gateway answered the join of an arena that never has a view.

**Fix.** For imports, exports and replay downloads, the 15 s begin at the first error. The gateway refuses the join with `conflict`.
Restarting the 15 s after every long attempt was rejected, because a transfer that always fails late would never end.

**Test.** `tests/e2e/client_lifecycle.test.js`: "the retry timeout of an import or export starts at its first error" and
"a join of an imported arena fails with the cause".

**Cost:** A transfer from a silent server fails after two request timeouts instead of one. An imported arena issues no identity token.
