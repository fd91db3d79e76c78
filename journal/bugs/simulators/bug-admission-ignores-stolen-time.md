# Admission ignored stolen CPU time

**Found by** a run [beyond the full load](../../time-at-full-size.md#beyond-the-full-load). With 3,400 arenas the simulators used 89 of their 120 cores, within the limit of 75%, and their
threads waited for 80 more. The students' median latency rose from 36 to 69 ms, and 467 commands of classes that were running from the start were refused, 461 of them as `unavailable`.

**Probable cause.** The limit counted nominal cores. Some simulators lost 2 to 3 of their 8, and tunnels and the kernel used about one more. The refusals were not traced to a host;
they may instead belong to edge hosts that lost over half of their cores.

**Fix.** A simulator reports the cores that its host has lost over about 30 s, and the limit is 75% of the rest. The limit on threads stays, because a hot replica's cost is elapsed time.

**Rejected.** Scaling the cores by the stolen share of the *busy* time would predict the loss before the load arrives. But that share can be large on an idle host that only wakes late, so jitter
would close admission while cores are free, [as delay once did](bug-delay-closes-admission.md). For the same reason, a pause of the whole machine counts as one second.

**Tests.** `StolenTime.*` and `ClusterCapacity.StolenCoresLowerTheLimitOnCoresButNotOnThreads`. **The run was not repeated,** so the refusals remain a known issue.

**Cost.** Hosts that lose a fifth of their cores admit a fifth less. A simulator reads `/proc/stat` once a second.
