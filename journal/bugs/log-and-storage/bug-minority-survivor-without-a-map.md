# A forced survivor without a map cancelled the other's data partitions

- **Found by** an independent review of the fix for two forced survivors.
- **Symptom.** With two of five survivors forced, of which the first reached no majority, only partition 0 recovered until the links healed.
- **Cause.** Without a cluster map, `desired_ids` is empty, and one node counted as its majority. The survivor advertised a generation.
- **Fix.** An empty `desired_ids` has no majority. The review's case recovers in 1.1 s.
- **Test.** `UnlinkedSurvivors.RequestWithoutDesiredVotersDoesNotCancelAnother`.
- **Cost.** None.
