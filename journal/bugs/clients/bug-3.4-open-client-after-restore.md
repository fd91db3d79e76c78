# An open client mixed the ticks before and after a restore

**Found by.** Independent tests of the clients and of the operator's tools.

**Symptom.** The client had no view for the age of the backup, and reported failed commands as applied.

**Cause.** A restore reuses tick numbers, but the log generation stayed 0.

**Fix.** The restore's reservation raises the generation that a partition serves to the Unix time. The leader closes its
sessions, and reassigns its replicas. Terms do not change. Starting every new partition at such a generation was
rejected, because clients of protocol 1 could then never resume a view.

**Test.** `test_each_restore_begins_a_higher_generation`, `test_arena_that_runs_during_a_merge_continues`,
`Restore.ReservationMovesLiveArenasIntoAHigherGeneration`.

**Cost.** Arenas that run during a merge rebuild their replicas once. The order of two restores depends on the leaders'
clocks.

## Clocks and reused ticks

A generation from a clock that was ahead exceeded that of the next restore, so open clients ignored the restored arena.
The manifest now has the highest served generation, and a restore exceeds it
(`test_restore_exceeds_a_generation_from_a_clock_that_was_ahead`). A restore also records its generation in the
directory, which costs one more listing (`test_restore_exceeds_the_generation_of_an_earlier_restore`).

Restores of two copies, or of a read-only one, still depend on the clocks (`RestoreOfTwoCopiesTest`, expected to fail): only
the clients survive between them. Raising the generation on a client's word would let any student rebuild a partition's
replicas at will, and letting the view go back would break the order of generations. Such a view ends with `conflict`.
The same holds for a forced recovery after the backup, of which neither the backup nor the new cluster has a record
(`RestoreKnownError.GenerationIsBelowThatOfAForcedRecoveryWhoseClockWasAhead`, on simulated clocks).

The original reproduction also flags any tick number that arrives with two hashes, and so still fails, although the
protocol lets the snapshot of a higher generation go back. To avoid that, a restore would have to close all clients, or log
an invented tick for every 1/60 s of the backup's age, during which bodies would move. Neither was built.
