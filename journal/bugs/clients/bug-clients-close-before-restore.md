# Open clients closed before the restore could run

**Found by.** A review of the fix for open clients.

**Symptom.** With routers and gateways running, every client closed with `not_found` once the empty sequencers started.

**Cause.** A partition answered alike for a deleted arena and for one that its history never had.

**Fix.** For the latter, a viewer that holds a tick and a session in a later epoch get `unavailable`. The SDKs do not
close on a `not_found` of their background join. Those of earlier releases still do.

**Follow-ups.** Clients then never closed on a wholly new cluster. A router that has outlived no sequencer now answers
`not_found` from 10 s after its start, unless a restore has begun. An independent test of the clients also saw 43 of 60
clients close between a restore's reservation and their arena: the new generation cleared the tick by which the router
recognized a resuming viewer. A flag now keeps that.

**Test.** `test_resuming_client_retries_until_the_restore`,
`Admission.OnlyARouterThatOutlivedASequencerAwaitsARestoreWithoutATimeout`,
`Admission.ResumingViewersRetryBetweenTheStartOfARestoreAndTheirArena`.

**Cost.** On other routers, the open clients of an arena that is never restored stay stale instead of closing. Programs close
if new routers run for over 10 s before the restore.
