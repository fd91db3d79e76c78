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
