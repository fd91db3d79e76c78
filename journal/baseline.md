# The baseline

The tag `baseline` is commit 54b12a805ac5: the first on which `smoke.json` and `hot_commands.json`
passed through the public protocol on real processes. Later work is measured against it with the same
command:

    tickarena-bench run bench/workloads/hot_commands.json --report R.json

Three runs on an otherwise idle 32-core AMD EPYC virtual machine, alternating with 03becc5. No run had
a violation, and every arena ran at 60 ticks/s.

| Commit | Student p99, ms | Spectator p99, ms | Commit p99, ms | Commit max, ms | Server cores |
|---|---|---|---|---|---|
| 54b12a8 (baseline) | 22.3, 22.5, 22.5 | 26.3, 26.2, 26.6 | 1.7, 1.7, 1.7 | 2.3, 4.0, 2.7 | 1.7 to 1.8 |
| 03becc5 | 22.4, 22.8, 22.9 | 27.1, 27.1, 27.5 | 1.5, 1.6, 1.7 | 1.9, 2.5, 2.9 | 1.8 to 1.9 |

On 2 cores of a busy machine, the baseline's `smoke.json` had a student p99 of 21.8 ms.

## Where the time goes

Of the 22.5 ms, about 16.5 is the wait for the tick to close and 1.7 the commit. The p99 from
acknowledgement to view is 5.1 to 5.6 ms, although the step takes 0.2 ms; 300 student writes of about
10 us each account for up to 3 ms of it. The generator's own lateness is 1.7 to 2.1 ms at p99 and is
counted in. The work between the two commits (fault handling, a faster stepper) did not move the
total, as expected: it is not in the largest stage.

## Measuring on shared hosts

The same `failover.json` gave a student p99 of 22 ms on a host whose virtual CPUs waited 4 s in all, and
46 to 63 ms when they waited over 200 s. On the development machine at a load average of 40 to 80,
no latency figure was usable. Figures in the docs therefore state the conditions of their run.
