# Results omitted program versions, and a student could erase a round's inputs

**Found.** By independent fault tests. Of six versions that ran in a round, the results listed the last four, and the source of the others was dropped first.
A student who reported 32 rounds that did not exist erased the inputs of the real one, and could then delete its program.

**Cause.** A round kept four runs and a participant 32 rounds, and a further report replaced the oldest. The log does not know which rounds have run.

**Fix.** From partition format 4 on, a report drops nothing, and may name a version whose source is gone. Inputs expire only once a gateway has replayed the
arena and found 32 later rounds; see [stored-programs.md](../../stored-programs.md). Entries of format 3 apply as they did, so the fix needs `finalize-upgrade`.

**Cost.** One replay per 32 rounds, and one for a student's refused deletion.

**Test.** `RoundKeepsEveryVersionThatRan`, `ReportsOfOtherRoundsEraseNoInput` and `InputsExpireOnceLaterRoundsHaveRun` of `ProgramRecords`, and
`ProgramRequests.OnlyTheWorldsRoundLetsInputsExpire`.
