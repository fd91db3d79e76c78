# `get_rover()` returned another student's rover

**Found by.** An independent test of the clients.

**How it showed.** After a forced recovery that abandoned their first claims, two students each read the other's rover.

**Cause.** The binding cached the rover's id for as long as any body had it. A new generation reuses body and
participant ids.

**Fix.** The cached body must be a rover of the participant, and there is no rover while the view and the session are of
different generations.

**Failed attempts and limits.** A client of protocol version 1 can still match an acknowledgement with a frame of
another generation. That protocol has no message for a generation, its commands and frames use different servers, and
its view is promised to continue. This was only read, and not attempted.

**Test.** `BoundClientTest.RoverIsNeverThatOfAnotherGenerationsParticipant`.

**Cost.** None.
