# A clear removed students whose routers were cut off

**Found by.** An independent tester, by reading. Reproduced on real processes.

**How it showed.** With all routers cut off for over 4 s, "Clear offline students" removed a student who was still connected
to one.

**Cause.** The leader waited a fixed time after the loss of a node, even if students had no router to move to.

**Fix.** It names no offline student while it has a link to none of the cluster's routers, or for 8 s afterwards.

**Limits.** A student who can reach only a cut router, while another one works, counts as offline after 4 s.

**Test.** `RouterOutageTest` in tests/regression/test_roster_clear.py.

**Cost.** In that time, a clear that would remove somebody gets 503 or waits.
