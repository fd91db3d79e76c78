# `get_rover()` returned another student's rover

**Found by.** An independent test of the clients.

**How it showed.** After a forced recovery that abandoned their first claims, two students each read the other's rover.

**Cause.** The binding cached the rover's id for as long as any body had it. A new generation reuses body and
participant ids.

**Fix.** The cached body must be a rover of the participant, and there is no rover while the view and the session are of
different generations.

**Failed attempts and limits.** A client of protocol version 1 can still match an acknowledgement with a frame of
another generation. That protocol has no message for a generation, its commands and frames use different servers, and
its view is promised to continue. The TypeScript SDK of 0.1.0 showed it in 2 of 2 runs on real processes: a forced
recovery abandoned its scheduled `removeBody`, which it reported as applied, with the id of another student's rover. The
current SDK reported `unresolved`. Ending the epoch would not help: by its source, that client keeps an acknowledgement
until any frame with its tick arrives. Only ending version 1 views for good would, and a resuming one does not say which
generation it holds, so that would hit all of them in a recovered or restored partition. Neither was built.
`ProtocolVersionOneGenerationTest` in tests/regression/test_known_issues.py shows the ambiguous tick, and is expected to fail.

**Test.** `BoundClientTest.RoverIsNeverThatOfAnotherGenerationsParticipant`.

**Cost.** None.
