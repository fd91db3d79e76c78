# A replica never caught up on a saturated host

- **Found by** a [test of `wait`](../operations/bug-3.8-redundancy-report.md) on a loaded machine.
- **Symptom.** `wait` reported an arena that lacks a replica until the load ended.
- **Cause.** At niceness 10, the replica got less CPU time than its arena's new ticks took.
- **Fix.** After 3 s in the background, one replica per simulator at a time continues in the heavy queue, at niceness 2.
- **Measurement.** A simulator with a replica of 0.09 cores was frozen for 30 s, and then shared one core with three busy loops
  that ran for 60 s. `wait` took 76 to 81 s before the fix, and 32 to 40 s with it, in three runs each.
- **Test.** `SimulatorRole.ReplicasCatchUpOneAtATimeWhileBackgroundJobsStarve`.
- **Cost.** Up to one thread per simulator competes with live ticks; their latency was not measured. A host that cannot run the
  arena live still never catches up.
