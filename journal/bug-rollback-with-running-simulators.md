# Open: after a rollback of all disks, running simulators ignore the leaders

- **Found by** an independent review.
- **Symptom.** All sequencers returned to copies of their disks, with lower terms. The arena stayed `overloaded` until the
  simulators were restarted.
- **Cause.** A simulator takes a leader of a lower term for a deposed one.
- **Failed attempt.** A simulator without a leader accepted a lower term, and rebuilt the partition's replicas. The arena resumed.
  But in three of three runs, an open view got the new history's frames after the abandoned ones, without a snapshot. That is
  worse than the pause, so it was undone.
- **Fix.** None. A rollback would have to begin a log generation, and no sequencer knows that it happened. The documents now say
  to stop every node for it.
- **Test.** `RollbackBesideRunningSimulatorsTest`, expected to fail.
