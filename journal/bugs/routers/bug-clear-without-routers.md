# A clear removed students whose routers were cut off

**Found by.** An independent tester, by reading. Reproduced on real processes.

**How it showed.** With all routers cut off for over 4 s, "Clear offline students" removed a student who was still connected
to one.

**Cause.** The leader waited a fixed time after the loss of a node, even if students had no router to move to.

**Fix.** It names no offline student while it has no link to a router that is not drained, or for up to 8 s afterwards.

**Attempts.** The first version waited only while all routers were unreachable, and so cleared a student who could reach
only a cut one. Waiting only for the routers that had watched the arena was rejected, because a new leader does not know them.
A link that the router closed is no proof of its death either: it does that after a one-way cut too.

**Test.** `RouterOutageTest` in tests/regression/test_roster_clear.py.

**Cost.** While any router is down and not drained, a clear that would remove somebody gets 503, which names the router.

## After a change of leader

An independent test of the core found that the next leader cleared the students 1 s after their routers had returned: the
deadline belonged to one term. Every sequencer now watches its router links all the time, and one that restarts assumes an
outage until then (`RouterReturnTest`). So a clear can also get 503 for 8 s after its leader's process has restarted.
