# A router that had paused never got frames again

- **Found by** an independent test of the cluster.
- **Symptom.** After a pause of 2 s, a busy simulator's link to the router overflowed at every reconnection.
- **Cause.** Each subscription sent its 128 retained frames at once, together more than the send queue of 64 MiB.
- **Fix.** Retained frames are sent while less than 16 MiB waits. Further arenas get only their newest frame.
- **Test.** `SimulatorRole.RetainedFramesOfAllArenasFitInTheLinkOfAResubscribingRouter`.
- **Cost.** The viewers of those further arenas get a snapshot in place of the missed ticks.
