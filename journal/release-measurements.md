# The release against the baseline

Three sessions, each on a fresh 32-core AMD EPYC virtual machine that ran nothing else. In each, the
baseline (54b12a8) and the candidate alternated three times, without warm-up runs. The candidate moved
between sessions because fixes were still landing. Cells list the runs in order. "Wait" is how long the
virtual CPUs waited for the host during a whole round of workloads. No run had a violation.

| Candidate | Wait, s: baseline; candidate | Workload | Measure | Baseline | Candidate |
|---|---|---|---|---|---|
| 2dca28a | 3, 0, 0; 2, 0, 0 | `hot_arena --router-cores 4` | Student p99, ms | 22.2, 22.5, 22.3 | 21.8, 21.9, 22.0 |
| | | | Spectator p99, ms | 80, 80, 73 | 77, 75, 76 |
| | | `hot_arena --tls --router-cores 6` | Student p99, ms | 23.3, 22.8, 22.6 | 22.9, 23.0, 23.4 |
| | | | Spectator p99, ms | 96, 88, 90 | 83, 84, 78 |
| 2884989 | 102, 1, 1; 2, 2, 3 | `router_crash` | Recovery, s | 19.1, 2.0, 3.0 | 1.3, 1.3, 1.3 |
| | | | Other students' p99, ms | 59, 44, 41 | 36, 43, 49 |
| | | `router_crash --tls` | Recovery, s | | 2.7, 2.7, 2.6 |
| | | `failover` | Gap after a kill, ms | 29, 33, 33 | 29, 34, 33 |
| | | | Gap after a freeze, ms | 203, 198, 204 | 198, 197, 198 |
| 7456aaf | 7, 4, 77; 12, 26, 67 | `hot_commands` | Student p99, ms | 22.0, 22.0, 22.3 | 21.6, 21.3, 21.6 |
| | | `hot_arena` | Student p99, ms | 22.1, 22.0, 23.2 | 22.0, 22.3, 22.8 |
| | | | Spectator p99, ms | 52, 52, 66 | 60, 58, 57 |
| | | `school_day` | Student p99, ms | 528, 469, miss | 55, 58, 70 |
| | | `full_arenas` | Student p99, ms | 111 | 23.0, 23.4, 28.0 |

The baseline's first TLS run refused 66 commands, and its third `school_day` run ended with a failure,
with its slowest arena at 21 ticks/s. Its `physics` refuses `pile`, which has 5,001 moving bodies.

## What changed, and what did not

One busy arena is where it was: the student p99 gained at most 0.5 ms, of about 2 ms between the baseline
and the floor. The gains are at 2,000 arenas, in joins under TLS, and 7% of the frame bytes.

A spectator p99 of 216 to 515 ms on the loaded development machine had suggested that the routers'
refusal on overload was a regression. On the idle machine it is 75 to 77 ms, with a join p99 of 0.1 s.

Without `--router-cores`, the release's routers use more cores than the baseline's, for no better spectator
latency in two of three runs. One of those runs had a commit of 39 ms, in a round with 26 s of wait.
I did not find the cause of either.

## Is the router crash comparison fair?

The baseline's benchmark divided eight viewer loops among four routers, so four were left after the crash.
The release's sizes the routers so that eight are left. That is how an operator provisions for a failure,
and the target names no core count, so it is a fair test of the target. It is not a fair comparison of
the two products, and the page says so. Equal `--router-cores` on both would be; I did not run that.

Runs beside builds had given the other students a p99 of 28 to 29 ms. The idle machine gives 36 to 49 ms,
so the page states a miss. A likely reason, not tested: the p99 covers the recovery period, and the same
delayed commands weigh more in a shorter one. The TLS runs, with twice the period, agree with that.
