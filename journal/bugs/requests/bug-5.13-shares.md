# Spectators and aborted downloads used up a class's share

**Found.** By an independent test of the HTTP API. Spectators of two links kept their own teacher and students
from a router that had room, and aborted downloads caused 429 for 30 s.

**Cause.** Spectators counted toward the same teacher's share as students. A failed write was left for the
next read to report, but the HTTP server does not read while it responds.

**Fix.** A teacher's spectators have their own share of connections. A failed write ends a stream that is not
being read.

**Attempts and limits.** Three versions of a test with aborted HTTP downloads passed without the fix, so the
test works on the stream.

**Test.** `UsageLimiterTest.SpectatorsLeaveRoomForTheirOwnTeachersClass`;
`StreamTest.FailedWriteEndsAStreamThatIsNotRead`.

**Cost.** A teacher with both kinds of viewers can hold two shares.
