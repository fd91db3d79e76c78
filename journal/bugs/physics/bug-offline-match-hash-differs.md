# An offline match had other hashes than the live one

**Found by.** An independent review on real processes.

**How it showed.** One `claim_rover` of a teacher as participant 1 gave another hash than in a simulation.

**Cause.** The set of teachers was hashed, and a simulation claims as a student. Claiming as a teacher would only have moved the difference to live students.

**Fix.** The set is hashed only with two or more players. With one, the role has no effect.

**Test.** `AttendanceTest.HashDependsOnRolesOnlyWithSeveralPlayers`.

**Cost.** None.
