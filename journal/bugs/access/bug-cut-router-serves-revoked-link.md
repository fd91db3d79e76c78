# A router that was cut off sent a revoked link frames for 3 s

**Found by.** An independent fault test.

**How it showed.** The last frame was from 2.8 to 3.0 s after the revocation's answer. The limit is 1 s.

**Cause.** The second began when the silent link to the leader closed, after 2 s.

**Fix.** A feed holds its frames while a probe to the leader has been unanswered for 0.5 s. The reply follows all earlier revocations on the link, so
no new watch is needed. The link to a partition in use no longer becomes quiet, so it is probed every 0.5 s, and a cut of that path alone is relayed before frames are held.

**Cost.** One lookup of the link for each frame. In a large cluster, two probes a second on such a link instead of one.

**Test.** `RevokedStudent.GetsFramesForAtMostASecondAfterACut`.
