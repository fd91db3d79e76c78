# A forced recovery never started on a survivor below its log floor

Found by the simulation sweep, seed 443.

**Symptom.** A new learner was catching up when two of three voters lost their disks. `log force-recovery` was accepted on it, and then stayed at
"forced recovery waits for a second node", although all nodes ran. The partition had no leader.

**Cause.** A member that has a log floor but has not reached it voided all answers whenever it asked again, so that only fresh answers lower the floor.
The first answer of each round therefore found the other live voters missing, which restarted the 1 s for which the responders must be stable.

**Fix.** `ResponseRounds` distinguishes answers that have expired from those that a changed crash vector has voided. A forced recovery counts an expired answer
to its own request. The rules for the floor, for votes and for commits are unchanged. The cost is one integer per member.

**Test.** `LostMajority.SurvivorBelowItsLogFloorIsForcedBesideTwoWipedVoters`.
