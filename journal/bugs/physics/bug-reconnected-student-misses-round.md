# A connection that was down at the start cost a student the round

**Found by.** An independent review on real processes.

**How it showed.** A student who was offline for 0.2 s at `start_round`, and live again in the countdown, waited through the whole round.

**Cause.** The leader samples the connections once. An SDK that reconnects claimed no rover, and a drive admitted nobody in a phase without `can_drive`.

**Fix.** The client that both SDKs and the page share claims the rover when its player waits in a phase with `can_join`, and any drive in such a phase admits.
A grace period at the leader was rejected: it would rank students who have just left, and still miss a longer interruption.

**Test.** `tests/lessons/attendance.test.js`, `AttendanceTest.StudentWhoDrivesInTheCountdownPlays`.

**Cost.** A client decodes the scoreboard once per round. A waiting teacher sends one claim without effect per round. A student who is back only after the last phase with `can_join` still waits.
