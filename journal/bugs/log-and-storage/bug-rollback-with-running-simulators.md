# After a rollback of all disks, running simulators ignored the leaders

- **Found by** an independent review.
- **Symptom.** All sequencers returned to copies of their disks, with lower terms. The arena stayed `overloaded` until the
  simulators were restarted.
- **Cause.** A simulator takes a leader of a lower term for a deposed one.
- **Failed attempt.** A simulator without a leader accepted a lower term, and rebuilt the partition's replicas. The arena resumed.
  But in three of three runs, an open view got the new history's frames after the abandoned ones, without a snapshot. That is
  worse than the pause, so it was undone.
- **Worse symptom,** from a test of the fix. With copies of running sequencers, the terms are higher instead. The simulators then
  kept their replicas and logged the abandoned ticks' hashes, so the replay differed and the arena was suspended. After a longer
  rollback, an open view continued with the other history's frames.
- **Fix.** A leader announces when its process started. One that started after its term or a higher one was announced proves a
  rollback, and routers and simulators then drop all views and replicas, as a restart would. A replica is also rebuilt, and a view
  closed, if the leader's committed tick is below one that it had before. A client that resumes has its view hash compared.
- **What remains.** A rollback to before a forced recovery looks like the restart of an abandoned majority, which must be ignored
  (`RollbackOfForcedRecoveryTest`, expected to fail). Routers needed
  [further checks](bug-router-after-rollback.md). The documents still say to stop every node.
- **Tests.** `RollbackBesideRunningSimulatorsTest`, `RollbackDetectorTest.*`.
- **Cost.** One field in announcements.
