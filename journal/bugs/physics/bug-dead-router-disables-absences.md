# While one router was down, absent students played in all arenas

**Found by.** An independent review on real processes.

**How it showed.** 38 s after a router had stopped, a student who had left 20 s before the round had rank 1.

**Cause.** Rounds used the deadline of clearing the roster, which never passes while a router is unreachable.

**Fix.** For rounds, only an outage of all routers extends the deadline. The loss of one gives its students 3.5 s to move. Clearing destroys objects, and keeps its rule.

**Test.** The simulation's schedule and checker `attendance`, with the planted bug `await_dead_router`.

**Cost.** A student who stays on a router that is cut off counts as absent.
