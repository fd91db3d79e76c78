# Evictions and moves did not settle on noisy hosts

- **Found by** a run at full size on 110 virtual machines.
- **Symptom.** Five minutes of steady load had 83 evictions and 109 partition moves, and two simulators stood empty.
- **Causes and fixes** are in [control-loops](../../control-loops.md).
- **Tests.** `SeparateHostOutliers.*`, `NoisySimulators.*`, `Eviction.LeadershipStaysWithTheSuccessorWhenAnEvictionEnds`, `ControllerTest.ErraticCommandRatesMoveNoPartition`,
  `Placement.CostsThatRiseForSecondsMoveNoReplica` and `NewSimulatorGetsTwoLearnersAtOnceFromASequencer`.
- **Cost.** On noisy hosts a slow node keeps its work for 2 s. A slow simulator fires no `NodeEvicted`. A sequencer that was evicted leads nothing for 10 minutes, and a new simulator fills more slowly.
