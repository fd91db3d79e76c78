# A long experiment could not be forked after an import or a trim

- **Found by** independent tests of the world and of retention.
- **Symptom.** A fork or save near the end of 12 busy minutes got 429.
- **Cause.** An import stored no checkpoints, and a trim deleted those of an experiment, so the replay exceeded its
  limit.
- **Fix.** An import keeps a checkpoint per 40 million units of work, and a trim keeps those within experiments. For
  data without them, forks and saves now have the limit of an import. Paused ticks count no bodies. The first attempt
  still removed each checkpoint at which a trim began, which in steady state is every one.
- **Test.** `ExperimentFile.ImportKeepsACheckpointPerIntervalOfWork`,
  `Retention.TrimKeepsTheCheckpointsOfAnExperimentUntilItIsDeleted`.
- **Cost.** The disk space of those checkpoints. A fork of an older import can compute for as long as its import did.

## Joints, and repetitions

An independent test of the clients imported six minutes of 200 hinged bodies. Their 4 million units of work replayed for
about 90 s and got no checkpoint, so a fork timed out in the SDK. So did its repetition, which replayed before it looked up its key.

An import now also keeps a checkpoint every 4,096 ticks that have 40,000 units of work, and a fork looks up its key first. That
fork takes 2 s. The cost is up to twice the checkpoints for the busiest imports, and one more lookup per fork with a key.
Tests: `ExperimentFile.ImportOfFewMovingBodiesKeepsACheckpointPerSegment`, `RepeatedFork.ReadsNoHistory`.
