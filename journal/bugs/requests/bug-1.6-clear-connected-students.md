# Clearing offline students removed connected ones

**Found.** By an independent test of the HTTP API. A clear just after the loss of a host with the leader and
the router removed the rovers of students who were reconnecting.

**Cause.** A student counted as offline if the leader had not heard of them: on a new leader, or when a router
did not answer. Nothing checked the list again when it was applied.

**Fix.** The leader lists the offline students itself. It answers `unavailable`, which the gateway repeats, if
a watching router is silent, and for 3.5 s after its election or the loss of a node that had carried clients.
It waits 0.5 s before it names anyone. The entry carries the arena's revision from before the request, and
skips whoever opened a session since.

**Attempts and limits.** A student who has no connection 4 s after the fault counts as offline.
The first version waited for the whole partition, which refused the clear of a hibernated arena while all
simulators were down.

**Test.** `ReconnectionTest` in tests/regression/test_roster_clear.py;
`AccessRecords.ClearSkipsAStudentWhoConnectedAfterItsRequestBegan`.

**Cost.** A clear that removes somebody takes 0.5 s, and after a fault up to 4 s or a 503. Participants store
the revision of their latest open.
