# A forced survivor without a majority blocked the one that had it

- **Found by** an independent review of the [fix for unlinked survivors](bug-unlinked-forced-survivors.md), which caused it.
- **Symptom.** Of five members, node 1 reached one replacement and node 2 all three. Both were forced, and neither continued.
- **Cause.** Node 2 yielded to any relayed request of a lower id.
- **Fix.** A survivor announces its request only while it reaches a majority, and its delay of 1 s begins then. To the others,
  gaining the majority is a new request.
- **Tests.** `UnlinkedSurvivors.RequestWithoutAMajorityDoesNotCancelOneWithAMajority`,
  `RequestThatGainsItsMajorityLaterExceedsAnIsolatedGeneration`.
- **Cost:** a survivor that regains its majority waits up to 1 s again.
