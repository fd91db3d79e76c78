# A router back from an outage sent a revoked subject frames

**Found by.** An independent fault test.

**How it showed.** After a pause or cut of 4 s, a viewer got up to 134 ticks from after its revocation.

**Cause.** Subjects and keys were checked only in the sweep, every 500 ms. A feed also released frames for 1 s after it *noticed* the loss of its
leader, which a paused router does only when it resumes, and a router of a large cluster after 6 s if the link carried no data.

**Fix.** A viewer loop checks its viewers before the next frames whenever the revocations have changed, so an unchanged set is no longer published
with each map. The second counts from the last released tick too. A feed that did not run for a second watches anew. The link to the leader
of a partition in use times out after 2 s at every size.

**Cost.** After a gap of over 1 s that includes a leader change or a pause of the router, the first frame waits for the leader's answer.

**Test.** `RevokedStudent`.
