# A round ended before its only student had reconnected

**Found by.** One failure of `tests/lessons/web.test.js` on starved cores, with a countdown of 0.25 s and a player left `waiting`. A proxy that cuts the connection gives the same result each time.

**Cause.** The leader lists whoever has no connection at `start_round`. A round whose players all waited ended with its first step, although `can_join` would have admitted them.
In sumo, which has no `can_join`, any interruption that outlasted the countdown cost the round.

**Fix.** A round continues while all its players wait and may enter. In the first 5 s of play, an absent student enters without `can_join`, and the client claims the rover in any running round.

| Rejected | Why |
|---|---|
| The leader lists nobody who was connected in the last 3.5 s | It ranks a student who has just left, whom the roster shows as offline |
| The same, only after a connection that was not closed in order | A client that gives up a stalled connection also closes it in order |
| The leader prolongs the countdown or delays `start_round` | A new field, or a command that waits in its session's queue |

**Cost.** Engine 5 gives other hashes for such rounds. A round of only absent students runs until its clock or the teacher ends it, like one without players. A newcomer who waits sends one claim without effect.

**Tests.** `AttendanceTest.RoundWithOnlyAbsentPlayers*` and `FirstSeconds*`, and "a round waits for its only student" in `tests/lessons/attendance.test.js`. The independent checker's model has the new rule.
