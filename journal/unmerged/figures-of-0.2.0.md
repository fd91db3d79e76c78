# Figures of 0.2.0, run by run

> This entry describes code that was not merged. Its figures, names and fixes do not apply to any release.

Release 0.1.0 (db7d8ba) and 4d68817 alternated three times on an otherwise idle 32-core AMD EPYC virtual machine, with 20,000 open
files per process. Each ran its own generator on the workload files of 4d68817. Every run passed its checks. Times are in ms, and
a cell lists its rounds in order.

| Version | Duration of a round, s | Time that its virtual CPUs waited for the host (`vcpu_wait_s`), s |
|---|---|---|
| 0.1.0 | 130, 131, 145 | 26.8, 17.1, 113.7 |
| 4d68817 | 373, 341, 268 | 51.8, 20.5, 20.5 |

The host disturbed the third round of 0.1.0, which gives most of that version's worst latencies.

## Latency

Joins are those of the warm-up, unless marked "later". The slowest arena had at least 59.9 ticks/s, except 59.87 in `homework`.
The only refusals were 50,902 `rate_limited` in `second_period`, which has students over the limit on purpose.

| Workload, group | Student p99 | Spectator p99 | Join p99 |
|---|---|---|---|
| 0.1.0 `class_period --tls`, busy | 23.49, 24.32, 30.91 | 72.45, 74.5, 101.1 | 463, 358, 404; later 59, 34, 341 |
| classrooms | 22.02, 22.98, 28.61 | 71.68, 73.47, 81.15 | 189, 202, 261 |
| 0.1.0 `school_day` | 48.77, 54.91, 76.8 | 191.5, 242.2, 1,970 | 131, 537, 2,261 |
| 0.1.0 `full_arenas` | 28.35, 24.13, 28.09 | | 1,946, 932, 1,315 |
| `class_period --tls`, busy | 22.66, 21.76, 22.59 | 92.67, 91.9, 92.67 | 452, 183, 374; later 23, 20, 21 |
| classrooms | 21.18, 20.54, 20.61 | 23.17, 22.66, 22.72 | 196, 127, 252 |
| `school_day` | 82.94, 96.51, 65.79 | 168.4, 182.8, 121.1 | 271, 234, 317 |
| `full_arenas` | 22.53, 23.23, 22.46 | | 142, 171, 155 |
| `hot_arena --tls` | 21.25, 21.31, 21.38 | 91.65, 91.65, 91.65 | 251, 284, 221 |
| `join_surge --tls`, viral | 20.8, 21.63, 21.57 | 129.5, 149.5, 153.6 | 61, 54, 61; later 2,490, 2,097, 2,310 |
| arriving | 20.35, 20.86, 20.93 | | later 118, 176, 174 |
| `router_crash --tls`, busy | 23.42, 25.09, 25.47 | 655, 789, 856 | 1,982, 2,523, 2,499 |
| classrooms | 22.14, 22.78, 22.78 | 580, 235, 474 | 1,053, 1,651, 1,630 |
| `slow_nodes --tls` (round 1), busy | 21.44; p99.9 54.4 | 126 | 52 |
| classrooms | 20.29; p99.9 41.09 | 49.28 | 63 |
| `bell_schedule` (round 2), first_period | 20.35 | 23.93 | 47 |
| second_period | 22.21 | 26.05 | later 183 |
| workshop | 30.85 | | later 44 |
| homework | 22.46 | | 40; later 64 |
| exhibit | | | 57; later 13 |
| `school_wifi --tls` (round 2), no_loss | 52.22 | 54.91 | 236 |
| loss_1 | 63.36 | 99.58 | 1,235 |
| loss_2 | 67.07 | 108 | 1,224 |
| bursts | 130.8 | 170 | 1,339 |
| `failover` (round 3), busy | 21.82 | 92.93 | 46 |
| classrooms | 19.9 | 22.91 | 60 |

## Cores and commits

| Workload | Gateways | Routers | Sequencers | Simulators | Generator | Commit p99 | Commit max | Generator lateness p99 |
|---|---|---|---|---|---|---|---|---|
| 0.1.0 `class_period` | 1.54, 1.59, 1.57 | 7.70, 7.29, 7.03 | 1.12, 1.18, 1.15 | 2.19, 2.23, 2.25 | 11.4, 11.3, 10.9 | 3.0, 4.0, 6.1 | 9.2, 22, 16 | 2.6, 2.5, 4.3 |
| 0.1.0 `school_day` | 1.82, 1.86, 1.90 | 6.79, 6.90, 6.77 | 1.57, 1.58, 1.54 | 7.10, 7.15, 7.33 | 9.9, 9.8, 9.2 | 11.9, 14.1, 19.7 | 21, 22, 44 | 8.3, 8.6, 10.4 |
| 0.1.0 `full_arenas` | 1.42, 1.45, 1.41 | 4.36, 4.38, 4.34 | 1.81, 1.83, 1.76 | 8.39, 8.41, 8.31 | 7.0, 7.0, 6.8 | 6.1, 3.8, 5.7 | 11, 9.2, 11 | 3.2, 2.2, 4.1 |
| `class_period` | 0.06 each | 6.21, 5.96, 5.97 | 1.01, 0.96, 0.95 | 1.96, 1.81, 1.82 | 8.2, 7.7, 7.7 | 3.1, 2.0, 2.1 | 8.3, 5.0, 4.0 | 1.1, 1.0, 1.0 |
| `school_day` | 0.05 each | 9.14, 9.41, 9.26 | 1.26, 1.30, 1.36 | 7.68, 7.57, 7.43 | 9.3, 9.4, 9.5 | 20.6, 20.0, 13.3 | 44, 33, 22 | 10.2, 10.8, 9.3 |
| `full_arenas` | 0.03 each | 5.88, 6.01, 5.99 | 1.59, 1.62, 1.61 | 8.46, 8.66, 8.59 | 6.0, 6.1, 6.1 | 2.9, 3.2, 2.9 | 8.8, 8.4, 10 | 1.6, 1.9, 1.5 |
| `hot_arena` | 0.01 each | 3.88, 3.82, 3.92 | 0.18 each | 0.25 each | 5.4, 5.4, 5.5 | 2.3, 2.1, 2.2 | 32, 3.2, 4.8 | 1.1 each |
| `join_surge` | 1.12, 1.12, 1.13 | 3.94, 4.03, 4.05 | 0.41, 0.41, 0.40 | 0.25, 0.26, 0.26 | 6.3, 6.5, 6.5 | 2.3, 2.4, 2.6 | 7.6, 9.1, 5.8 | 1.6, 1.8, 1.8 |
| `router_crash` | 0.03 each | 6.82, 7.12, 7.25 | 0.49, 0.57, 0.62 | 0.94, 1.01, 1.02 | 8.9, 9.3, 9.4 | 3.1, 3.3, 3.6 | 23, 8.3, 11 | 1.5, 1.7, 1.8 |
| `slow_nodes` | 0.06 | 2.93 | 0.71 | 1.25 | 3.4 | 1.9 | 37 | 0.9 |
| `bell_schedule` | 0.06 | 2.10 | 0.81 | 6.06 | 1.9 | 3.8 | 8.2 | 2.0 |
| `school_wifi` | 0.01 | 0.76 | 0.32 | 0.34 | 1.7 | 1.2 | 4.4 | 0.7 |
| `failover` | 0.03 | 3.03 | 0.75 | 1.85 | 3.1 | 1.7 | 15 | 0.7 |

## Faults

| Workload | Fault | Student gap | Displaced viewers | Recovery, s | Unaffected p99 |
|---|---|---|---|---|---|
| `router_crash` | Routers killed | 290, 312, 290 | 13,820, 13,640, 14,040 (rounded) | 1.90, 1.95, 2.12 | 27.7, 30.3, 32.5 |
| `slow_nodes` | Slow sequencer | 53 | 0 | 0.19 | 20.8 |
| | Slow simulator | 22 | 0 | 0 | 21.1 |
| | Slow router | 69 | 0 | 0.20 | 50.3 |
| | Slow machine | 72 | 0 | 0.29 | 75.3 |
| | Frozen gateway | 21 | 0 | 0 | 20.6 |
| | Frozen router | 65 | 963 | 2.12 | 36.0 |
| | Frozen sequencer | 111 | 0 | 0.13 | 20.4 |
| `failover` | Killed sequencer | 32 | 0 | 0 | 20.3 |
| | Frozen sequencer | 110 | 0 | 0.14 | 20.0 |
| | Killed simulator | 30 | 0 | 0 | 20.7 |
| | Diverged simulator | 21 | 0 | 0 | 20.4 |

## Stepper

| Scene | Version | Step, AVX2 | Frame, bytes | Mean / maximum penetration, mm |
|---|---|---|---|---|
| `field` | 0.1.0 | 0.262, 0.264, 0.274 | 556 | 0.55 / 26.0 |
| | 4d68817 | 0.287, 0.286, 0.289 | 547 | 0.54 / 17.9 |
| `scrum` | 0.1.0 | 1.068, 1.075, 1.056 | 686 | 8.79 / 82.9 |
| | 4d68817 | 1.136, 1.138, 1.157 | 701 | 7.12 / 45.5 |
| `pile` | 0.1.0 | 1.336, 1.350, 1.327 | 1,502 | 10.65 / 207.7 |
| | 4d68817 | 1.495, 1.536, 1.459 | 1,572 | 8.37 / 207.0 |

## Findings

- The student p99 of `school_day` is worse than 0.1.0's: the medians are 83 and 55 ms, and the ranges overlap only through the disturbed
  round. Its edge takes 9.2 to 9.5 cores against 8.6 to 8.8, and that of `full_arenas` 5.9 to 6.0 against 5.8. I did not profile it.
- The median step is 9%, 7% and 12% slower than 0.1.0's, where the budget is 10%.
- The capacity formula keeps 42 µs per command and 14 µs per write, which now include TLS. With 13 writes a second per spectator of a large
  audience it gives 4.3 router cores for `hot_arena`, 6.2 for `class_period` and 3.0 for `slow_nodes`. That is a fit, which cannot separate
  commands from students' writes. It gives only 5.0 for `full_arenas`, since it omits the verification of 2,000 arenas.
- The gateways of `join_surge` took 1.12 cores over 16 s for 20,100 joins, or 0.9 ms each.
