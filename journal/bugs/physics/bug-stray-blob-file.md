# A foreign file in a blob directory kept a sequencer unready

**Found by.** An independent test of the core.

**Symptom.** With `.DS_Store` in a shard, `wait` failed and drains never ended.

**Cause.** The file counted as a damaged blob, which no peer had and no sweep visited.

**Fix.** Only names with an arena id of the shard are repaired.

**Test.** `Members.FileOfAnotherProgramDoesNotDelayReadiness`.

**Cost.** None.
