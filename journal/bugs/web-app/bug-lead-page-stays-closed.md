# A page stayed closed after a key rotation or a restore

**Found by.** A reading of the code, listed as a lead and then reproduced in Chromium.

**How it showed.** After the cluster's token key was deleted, a tab whose link was still valid said that it
was not. A page that was open while its cluster was emptied and restored kept saying that the arena no longer
exists.

**Cause.** The tab always joined with its stored identity, and a closed page never tried again. Cached
permissions and shapes, and a program's `waitForTick`, also assumed that ticks and ids never go back.

**Fix.** A join whose identity is `unauthenticated` is repeated with the link; a revoked one is not. A page
that closed with that error or `not_found` checks its link, and reloads when it opens. A snapshot drops the
caches, and `waitForTick` counts ticks.

**Test.** `tests/e2e/web_recovery.test.js`. Both tests fail on 0.2.0. That of a restore also covers the
permissions, a recording and `waitForTick`, but not the cached shapes.

**Cost.** An open page of a deleted arena sends a request every 16 to 32 s.
