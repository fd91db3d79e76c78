# Open clients closed before the restore could run

**Found by.** A review of the fix for open clients.

**Symptom.** With routers and gateways running, every client closed with `not_found` once the empty sequencers started.

**Cause.** A partition answered alike for a deleted arena and for one that its history never had.

**Fix.** For the latter, a viewer that holds a tick and a session in a later epoch get `unavailable`. The SDKs do not
close on a `not_found` of their background join. Those of earlier releases still do.

**Test.** `test_resuming_client_retries_until_the_restore`.

**Cost.** The open clients of an arena that is never restored stay stale instead of closing.
