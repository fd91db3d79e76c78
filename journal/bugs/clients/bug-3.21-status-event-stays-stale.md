# The TypeScript `status` event stayed `stale` on a live view

**Found by.** An independent test of the clients.

**How it showed.** After a stall, with a tick listener that worked for 5 ms, the last event was `stale` while `status`
was `live`.

**Cause.** The SDK read the status again when it handled the core's event. A view that was barely live had become stale
by then, and the core, which had reported `live`, saw no later change.

**Fix.** The SDK remembers what it reported, and compares again at each tick until that is `live`.

**Test.** `tests/e2e/client_lifecycle.test.js`: "the status event returns to live ...".

**Cost.** None.
