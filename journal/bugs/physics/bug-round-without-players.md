# A round continued with nobody

**Found by.** An independent review on real processes.

**How it showed.** A student who opened the link during a teacher's sumo round erased her result, and the round ran on. After an upgrade, a second teacher's rover still played.

**Cause.** A new student displaced the teachers although the student could not join. Only a rule or a removal checked whether anyone still played. Only the sender of `start_round` was recorded as a teacher.

**Fix.** Only a student who plays displaces teachers. Engine 5 ends a round that has players of whom none plays. `start_round` lists the connected teachers.

**Test.** `AttendanceTest`: `StudentWhoCannotJoinLeavesTheRoundToTheTeacher`, `RoundEndsIfAllOfItsPlayersAreAbsent`, `BeginsAtTheUpgradeToVersion5`.

**Cost.** 1 byte in `start_round`, and 2 for each teacher.
