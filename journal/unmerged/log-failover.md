# Failover without false elections: additions

> This entry describes code that was not merged. Its figures, names and fixes do not apply to any release.

## From 175 to 90 ms

The target for a student's gap fell to 120 ms. The detector got its own timeout, and votes, transfers and a leader's wait for
its majority kept 175 ms, since they include syncs. To make up for the shorter timeout, a silence of half of it already widens
it, and a local stall counts for 25 ms instead of 50.

A frozen sequencer's gap went from 197 ms to 120 and 114 ms, in runs with 2% and 15% of the CPU time stolen. In virtual time it
is under 120 ms. The gap is longer for 20 s after the leader has stalled for over 45 ms.

Fault-free runs with a light load, on a real disk and 16 CPUs that were compiling at a load average near 50:

| Timeout | Minutes | Nodes timed out |
|---|---|---|
| 175 ms | 30 | 1 |
| 90 ms, beside it | 30 | 1 |
| 90 ms | 20 | 1 |
| 90 ms | 60 | 0 |

Both followers reported each of them, so the leader had really stalled.
