# A crash in a checkpoint was never attributed, and a suspended arena was never archived

- **Found by** reading the documented limit, and by an independent test of the cluster.
- **Symptom.** A state that crashes while it is loaded or saved would have stopped its simulators without end. No such
  state is known. Removing a student from a suspended arena kept the arena in memory.
- **Cause.** Only unverified ticks ran in isolation. The removal left a scheduled command, which counted as use.
- **Fix.** A suspect replica loads its state in isolation, and saves a checkpoint and a snapshot there before it reports its
  last suspect tick. Scheduled commands no longer keep a suspended arena resident.
- **Tests.** `SimulatorRole.SuspectReplicaLoadsAndSavesItsStateInIsolation`,
  `Suspension.ScheduledCommandDoesNotKeepAPermanentlySuspendedArenaResident`.
- **Cost.** After an arena has lost two replicas at once, a simulator loads such arenas one at a time, and saves each once
  more. The added recovery time was not measured.
