# An open client mixed the ticks before and after a restore

**Found by.** Independent tests of the clients and of the operator's tools.

**Symptom.** The client had no view for the age of the backup, and reported failed commands as applied.

**Cause.** A restore reuses tick numbers, but the log generation stayed 0.

**Fix.** The restore's reservation raises the generation that a partition serves to the Unix time. The leader closes its
sessions, and reassigns its replicas. Terms do not change. Starting every new partition at such a generation was
rejected, because clients of protocol 1 could then never resume a view.

**Test.** `test_each_restore_begins_a_higher_generation`, `test_arena_that_runs_during_a_merge_continues`,
`Restore.ReservationMovesLiveArenasIntoAHigherGenerationOnce`.

**Cost.** Arenas that run during a merge rebuild their replicas once. The order of two restores depends on the leaders'
clocks.
