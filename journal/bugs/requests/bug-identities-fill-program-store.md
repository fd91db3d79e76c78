# One student could stop a class from saving programs

**Found by** an independent review. A modified client filled its 48 KiB with inputs of future rounds, and the arena's 4 MiB through 90 identities of one link. Nobody could delete inputs.

**Cause.** Nothing in the arena's limit belonged to anyone, and a sequencer does not know which rounds have run.

**Fix.** Inputs have 24 KiB per participant. The first 300 participants who save or report keep 4 KiB each beyond the arena's limit, and a change that does not enlarge an entry always fits.
A full arena finally drops the inputs of removed students, which a merge accepts. A flag in the entry selects these rules, so stored entries apply as they did.

| Rejected | Reason |
|---|---|
| Refuse or drop inputs of future rounds | Past rounds, and programs, fill the same space |
| Drop the programs of removed students, or of the newest identities | It deletes a confirmed newest version, and the identities look like a class |

**Cost.** An arena can hold 5.2 MiB of programs.

**Not fixed.** Identities that take the 300 reserves before a student first saves still lock that student out, until a teacher deletes their programs.

**Tests.** `ClassSavesInAnArenaThatFurtherIdentitiesHaveFilled`, `RemovalOfStudentsFreesAnArenaThatTheirInputsHaveFilled` and `InputsOfFutureRoundsLeaveTheirParticipantSpace`
of `ProgramRecords`, which fail without the flag, and `RecordOrder.DroppedInputsOfARemovedStudentAreNotLost`.
