# A router repeated `not_found` and `corrupt_data` after their cause had ended

**Found by.** Independent tests of the clients, the cluster and retention.

**How it showed.** After a restore or a repair, every join failed for as long as anyone retried within 5 s.

**Cause.** A leader answers a failed watch once and forgets it. The router cached the error in the feed and in each
loop's audience, and every refused viewer renewed the audience.

**Fix.** The error closes the present viewers and their audience. The feed discards the stream and its revocations, and
watches again for the next viewer.

**Test.** `Admission.WatchErrorEndsWithItsCauseAlthoughViewersKeepRetrying`.

**Cost.** Each attempt to view an absent arena reaches the leader. Attempts that overlap share one watch.
