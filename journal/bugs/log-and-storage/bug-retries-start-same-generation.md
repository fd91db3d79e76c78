# The retries of two forced survivors started the same generation

- **Found by** an independent review of the fix in bug-forced-survivors-cut-off-in-turn.md, which caused it.
- **Symptom.** Two unlinked survivors, an interrupted third request and three timed cuts made both survivors lead one term. In 3 of 4
  runs with unequal logs, four of five members then aborted or failed.
- **Cause.** A generation's remainder is the survivor's rank among the voters. In a retry, each survivor is its own only voter, with rank 0.
- **Fix.** A sole voter keeps the remainder of its log's last generation.
- **Test.** `UnlinkedSurvivors.RetryKeepsTheRemainderOfItsGeneration`, which failed before the fix.
- **Cost:** none.
