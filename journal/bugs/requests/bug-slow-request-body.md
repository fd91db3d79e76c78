# A slowly sent request body had no deadline

**Found by.** A lead of an independent test of the clients.

**How it showed.** In a unit scenario, one byte per second kept a request and its share of the node open without end.

**Cause.** Every byte renewed the stall timeout, also for a streamed body and for one that was discarded after a refusal.

**Fix.** A body may fall behind 1 KiB/s by 2 minutes. Only the time for which the server waits for the client counts, and a fast
start earns no credit. A fixed deadline would have refused large imports on slow links.

**Test.** `HttpTest.BodyTimesOutOnlyBelowTheMinimumRate`.

**Cost.** An upload below 1 KiB/s fails.
