# Tests of classes fail on saturated cores, because joins are slow

**Found by** one failure of `test_cluster_mixes_ipv4_and_ipv6_hosts` on starved cores, whose log was not kept. With three runs on one busy core, 34 of 40 failed.

**Cause.** The product, not the tests. On a saturated core a gateway completed about 3 TLS handshakes per second, because their threads run at niceness 10 and yield after each step,
and a student waited behind 60 spectators for up to 15 s. The benchmark counts a command as refused if it is due after the warm-up of 1 s and its student has not joined. IPv6 played no part.
The [earlier remedy](../routers/bug-5.22-tls-surge.md) looks only at the listener's backlog. It misses the 16 steps that are already queued for the starved thread, and while those wait, no connection leaves the backlog.

**Rejected.** 7f235a7d lengthened the warm-up to 9 s or more. An independent reader found that less strict: the warm-up is the students' deadline for joining, so a join of 8 s passed,
also in the tests of router and gateway failures. The tests have their original timing again.

**Fix.** A step that has waited 20 ms for a thread of low priority moves to one of normal priority. With 16 steps in progress, that is a floor of about 800 steps per second and loop, CPU time permitting.
A step that has started is not moved. Removing the niceness or the yield was not tried: both still protect the loops whenever steps start in time.

**Test.** `HandshakePriority.StepsRunOnceWhileTheLowPriorityThreadGetsNoCpuTime`. Failures of the unchanged IPv6 test, on a machine with other load:

| | Before | After |
|---|---|---|
| Three runs and a busy loop on one core | 20 of 21 | 0 of 33 |
| One run and a busy loop on two cores | 0 of 4 | 0 of 4 |
| One run and two busy loops on two cores | 3 of 12 | 0 of 12 |

**Cost.** A timed task per step, and that floor competes with the loops. A scaled `router_crash --tls` on four shared cores, in alternating runs without a violation:

| Spectators | | Recovery, s | Other students' p99, ms | Routers' loop lag p99, ms |
|---|---|---|---|---|
| 1,500 | Before | 1.5, 1.7, 1.6, 1.5 | 35, 39, 62, 40 | 3.7, 3.1, 3.4, 3.0 |
| | After | 1.5, 1.7, 1.4, 1.4 | 38, 47, 39, 31 | 4.9, 3.8, 3.9, 2.9 |
| 3,500 | Before | 3.8, 4.6, 5.5 | 66, 64, 62 | 3.8, 4.0, 4.4 |
| | After | 2.4, 4.8, 4.1 | 37, 72, 61 | 4.1, 4.6, 4.1 |

The students' latencies differ by less than the noise. The loop lag was higher in five pairs of seven, by 0.4 ms on average over all. The full workload was not run.
With 3,500 spectators, the slowest join of their group during the warm-up took 6 to 15 s before and 5 to 14 s after; its cause was not examined.
