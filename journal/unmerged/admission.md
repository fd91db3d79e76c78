# Admission under overload: additions

> This entry describes code that was not merged. Its figures, names and fixes do not apply to any release.

At 2 and 4 times the capacity on shared cores, 0.1.0 admitted every class, and running ones had a p99 of 443
and 1,417 ms. Each process compared its own CPU time with all cores of the host, so none reached its threshold.
`status` said "ready".

## Limits and warnings

The commit "Try admission by tick lateness and shared cores" has it. It refused when over 2% of a role's ticks were
late or its CPU sets were 80% utilized by the cluster. It was never calibrated, made any test with over 16 arenas
depend on the machine's other load, and refused classes for a slow disk.

## Calibration

`bench/admission_sweep.py` runs the servers on 3 CPUs and the generator on 5 others, with the WAL on tmpfs and
classes of 20 to 35 students and 300 to 700 bodies. The host was shared, and the same load took up to 40% more CPU
time in one run than in another, so only figures from the same minutes compare. Without admission:

| Classes | Cores | Student p50 / p99 | Ticks over 16 ms |
|---|---|---|---|
| 36 | 1.87 | 12.5 / 23.7 ms | |
| 44 | 2.30 | 14.6 / 28.0 ms | 0.2% |
| 48 | 2.39 | 17.2 / 40.6 ms | 1.1% |

**Lateness is a poor predictor.** It shows only beyond the knee, and stolen CPU time gave 1.1% and 3.1% at a p99 of 25
and 29 ms. Closing from 1% on admitted 31 classes where about 45 fit. So idle CPU time decides, and lateness only doubles
the reserve. That bound is also what keeps a slow disk on idle hosts from refusing anyone. The reserve follows the
square-root rule of queueing theory; I measured it only on 3 cores.

## Decisions

- **The leader admits, and the join asks it.** A gateway that reads the map lets a whole burst through, and those clients
  then hold sockets and sessions while they wait. The leader also gives all students of a class the same answer.
- **The gateway holds a join for 2 s.** That hides the pacing of a burst that fits, and slows the retries: 4,600 refused
  clients still took 0.3 of the 3 cores. While an arena waits, its further joins do not reach the leader.
- **Nothing is taken back.** Stopping the newest arenas would allow a bolder start, but running classes would be late
  for the second that it takes to notice.
- **Other tenants count only once the cluster uses half of its cores.** Otherwise a small cluster on a busy machine
  would admit nobody.

## Pacing a burst

The hard case is not 4 times the capacity, but many small arenas that do fit: at first they look the same. With 350
arenas of `school_day.json`, TLS and the generator on the same 8 CPUs (5.8 in use), the join p99 was 0.3 s without admission.

| Version | Join p99 | Classes admitted of 184 at once, their p99 |
|---|---|---|
| All CPU time counts, and a start for 3 s (500 arenas, too many even without admission) | 22 s | 30 of 128, 24 ms |
| Handshakes count as idle, gateways are no cost of an arena, a start lasts 1 s beyond its last session | 8.2 s | 47, 29 ms |
| Weights that decay with time | Not run | 48 where 41 fit, in virtual time |
| Weights that decay with each map; a session adds a quarter | 8.7 s (median 0.3 s, from 1.5) | 60, 25 ms |

The first version fed itself: each refusal cost a TLS handshake, which left no idle time. The third spent the same stale map
twice. A log of the fourth showed why it was still slow: 36 arenas took 1.3 cores, and each further one 0.008, so the mean
overstated the cost ninefold. The estimate now leaves out a fixed cost per partition.

## Cold starts

I expected the full size to suffer less, since the fixed cost is a smaller part there. On 32 idle cores it was worse:
`school_day.json`, which takes 27 of them with its generator, had 145,000 commands refused and a join p99 of 25 s, and
`full_arenas.json` had 4.1 s. The admitted classes were no faster for it. Estimating a burst's class size from the rate of
repeated joins would be quicker, but all first students of a burst arrive before the second ones.

Pacing protects running classes at the newcomers' expense, and a cold start has none to protect. So it is now exempt. In three
runs of 14 s each, nothing was refused, and the join p99 was 0.16-0.23 s for `school_day.json` and 0.19, 0.20 and 1.3 s for `full_arenas.json`.

## Result

Three rounds on an otherwise idle machine, with 16 running classes, and cold starts of 44 to 68 classes beside them for the
capacity, which is interpolated. The host withheld most CPU time in the first round.

| Round | Capacity at 33 ms | 104 further classes over 12 s: running in the end, p99 | 224 within 1 s |
|---|---|---|---|
| 1 | About 45 | 43, 36.0 ms | 37, 38.3 ms |
| 2 | About 58 | 49, 30.3 ms | 40, 39.6 ms |
| 3 | About 62 | 56, 31.6 ms | 51, 33.9 ms |

Twice the capacity, gradually, is near both targets. Four times at once misses both: 70 to 82% is admitted instead of 90%. The
refused clients' retries take a tenth of these three cores, and the p99 includes the second in which 6,000 of them arrive.
Gateways on CPUs of their own, or at a lower priority, should help; I did not try it.

## What remains

A cold start beyond the capacity overloads the cluster, and a class that fills over a minute is measured while it is still
small. Both need a way to stop the newest arenas.
