# Admission ignores stolen CPU time (open)

**Found by** a run [beyond the full load](../../time-at-full-size.md#beyond-the-full-load). With 3,400 arenas the simulators used 89 of their 120 cores, within the limit of 75%, and their
threads waited for 80 more. The students' median latency rose from 36 to 69 ms, and 467 commands of classes that were running from the start were refused, 461 of them as `unavailable`.

**Probable cause.** The limit counts nominal cores. Some simulators lost 2 to 3 of their 8, and tunnels and the kernel used about one more. The refusals were not traced to a host;
they may instead belong to edge hosts that lost over half of their cores.

**Not fixed, and no test shows it.** Subtracting a minute's mean of stolen time from a simulator's cores is the first thing to try. Admission must not react to jitter again (F25).
