# Jitter, or one slow arena, closed admission while cores were free

**Found by** a run at full size and an independent test of the limits.

**How it showed.** After a cut of 15 s, classes waited another 30 s at 64 to 85 of 90 cores. On one machine, sequencers that stalled for 15 to 35 ms kept a new
class waiting at 60% CPU use, and so did one arena that ran at 30 ticks/s on a thread of its own.

**Cause.** The admission closed, and took admissions back, while the median age of published ticks exceeded its minimum by 8 ms. That age includes the sequencer, the
network, and the eight ticks that flow control lets a slow arena lag. Also, a leader that was cut off from its routers hibernated its arenas after 5 to 10 s, so they returned as new ones.

**Fix.**

- Delay no longer closes admission. Only the budgets do.
- Admissions are taken back only while a budget is exceeded and the simulators have a queue. The queue is measured on the simulator, from a job's submission to its
  completion, without its own computation and per tick of the job. A replica has one job at a time, so a bunch of ticks lengthens no job's wait beyond one round of all replicas.
- An arena whose watching router timed out, or that a new leader inherited without a watcher when a link timed out, hibernates after 60 s, like a moving one.

**Rejected.** The minimum wait in an interval, as in CoDel: a light job often passes heavy ones at once, also in overload. One flag per sequencer for any failed link:
the end of a lease closes a link too, so idle arenas of a large cluster would always have stayed awake for a minute.

**Measured.** On one busy machine, one run each: the longest gap around a cut of 15 s fell from 42-59 to 16.3 s, and the new class under jitter had 814 instead of 0 commands saved.
`class_surge` with TLS on 32 idle cores, in three alternating runs: the running classes had a p99 of 20.2-23.9 ms before and 20.0-20.7 ms after, and no refusal. The arriving
ones had 91,000-99,000 and 90,000-96,000 commands saved.

**Tests.** `AdmissionOrder.CongestionNeitherDelaysNorShedsArenasThatFit`, `CutOffClass.*` and `Congestion.*`.

**Cost.** An idle arena keeps its replicas for up to 55 s longer after such a timeout.
