# Forcing one of two cut-off members of five ended the majority's log

**Found by** an independent test of retention and recovery.

**Symptom.** The working majority went out of service when the links returned, and lost its acknowledged commands at its
next restart.

**Cause.** One answer started the generation, although two of five can serve nothing.

**Fix.** The request waits for a majority of the desired voters, so the returning majority cancels it. An abandoned log
is quarantined instead of deleted. If spares complete a majority on the forced side, both sides serve and one must still
lose (`ForcedRecovery.EntriesOfACutOffMajorityOutlastAMinorityWithASpare`, expected to fail). The forced side receives the
same messages as after the loss of that majority, in which it has to serve.

**Tests.** `LostMajority.ForcingOneOfTwoCutOffMembersOfFiveLosesNoEntry` and `AbandonedLogIsQuarantined`.
`WorkingMajorityKeepsItsLogsWhenACutOffPairContinued` now gives its pair a spare.

**Cost.** The request is lost if the survivor restarts before a majority answers.
