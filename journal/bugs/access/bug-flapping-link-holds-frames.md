# A flapping link to the leader froze a router's views

**Found by.** An independent fault test.

**How it showed.** With a cut of 3 s in every 9 s, the fourth and each later cut stalled the views for 0.50 to 0.62 s. The limit is 0.5 s.

**Cause.** A router [holds its frames](bug-cut-router-serves-revoked-link.md) once a probe of the leader is 0.5 s old, until the tunnel opens.
The [back-off](../../link-relay.md#jitter) delayed that tunnel by up to 0.8 s.

**Fix.** The back-off ends at 0.4 s. Holding frames later would have broken the limit of 1 s for a revoked link.

**Cost.** A path that stalls repeatedly for about 0.7 to 1.1 s now gets a tunnel each time, by calculation. Stalls of 0.5 s cause no more than before.

**Test.** `RevokedStudent.KeepsItsViewWhileThePathToTheLeaderFlaps`.
