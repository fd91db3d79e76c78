# A replay's first row was paused although its tick had stepped

- **Found by** an independent test of the world.
- **Symptom.** If an experiment started right after a single step of a paused world, the SDKs' row for that step had `is_paused` 1.
  The command line's had 0.
- **Cause.** That row is measured on a checkpoint, which did not record whether its tick had stepped.
- **Fix.** Checkpoints of engine version 3 record it.
- **Test.** `WorldProperty.CheckpointOfASingleStepGivesTheSameMeasurement`.
- **Cost.** One byte per checkpoint.
- **Limit.** Checkpoints of versions 1 and 2 must keep their bytes, so their row is still wrong
  (`EngineUpgrade.OlderCheckpointOfASingleStepIsNotMeasuredAsPaused`, expected to fail).

**Fixed** for versions 1 and 2 by reporting the value as unknown (world-version-4.md).
