# `get_rover()` returned another student's rover

**Found by.** An independent test of the clients.

**How it showed.** After a forced recovery that abandoned their first claims, two students each read the other's rover.

**Cause.** The binding cached the rover's id for as long as any body had it. A new generation reuses body and
participant ids.

**Fix.** The cached body must be a rover of the participant, and there is no rover while the view and the session are of
different generations.

**Limits.** Clients of protocol 1 have [their own entry](bug-3.14-protocol-version-1.md).

**Test.** `BoundClientTest.RoverIsNeverThatOfAnotherGenerationsParticipant`.

**Cost.** None.
