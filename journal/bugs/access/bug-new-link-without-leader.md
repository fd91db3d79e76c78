# A viewer of a new link was not told of a lost quorum

**Found by.** An independent test of the fixes to the clients.

**How it showed.** A spectator whose link was created after the teacher had joined was `connecting` instead of `paused`
for 7 of 25 s.

**Cause.** Since the fix of 2.3, a router admits only links that it knows. It learned of a new one only by asking the
leader, so without a leader it closed the connection.

**Fix.** The leader sends the valid links to the watching routers when it creates one.

**Limits.** A router that misses this message because the leader fails right then still answers `unavailable`.

**Test.** `LinkPublication.WatchingRouterLearnsOfANewLinkWithoutARequest`.

**Cost.** Creating a link of a watched arena costs its routers as much as revoking one.
