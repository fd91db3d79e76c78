# 2,000 arenas on one machine

## Problem

`school_day.json` had a student p99 of 139 to 196 ms against a target of 25 ms, and the 32-core
machine was saturated. Figures marked "idle" come from a machine that ran nothing else. The others
come from one on which other jobs took 2 to 11 cores, and where one binary needed 6.4 simulator cores
in one run and 9.0 in the next.

## The roofline

6,900 students and 9,200 spectators make the load mostly kernel work. A loopback write costs 10 to
16 us here, and its read, which also sends the TCP acknowledgement, 4 to 5 us.

| Work | Per second | Cores |
|---|---|---|
| A write and a read per student and tick | 414,000 | 6.2 |
| The same per spectator, at four ticks per write | 138,000 | 2.1 |
| A command and its acknowledgement | 138,000 | 2.5 |
| Three replicas of each tick | 360,000 | 6 |

That is 17 cores before any user time of routers, gateways, sequencers and generators, and before
any wake-up. Latency also degrades well below 32: a command passes a dozen threads, and each waited
in a run queue for about as long as it ran (`/proc/PID/task/*/schedstat`), even with several cores
idle. With 35% of the load the p99 was 25 to 28 ms on the shared machine.

## What paid

| Change | Effect |
|---|---|
| jemalloc on huge pages | A tenth of the simulators' and sequencers' time; see [heap.md](heap.md) |
| Decoding a router's view only for 5 s after a snapshot | Decoding threads: 0.37-0.46 cores to 0.06-0.25 |
| A feed's per-tick state inline, prefetched, and parsed in a reused buffer | Verifying loops: 0.82-0.87 cores to 0.59-0.72 |
| A level-triggered epoll set | Removes `epoll_ctl`, 0.6 cores of the profile; see [event-loop.md](event-loop.md) |
| Prefetching an entry's records | Sequencer loops: 1.37-1.44 cores to 1.29-1.34 |
| Accepting in proportion to an iteration's length, with more gateways | Join p99: 6-17 s to 0.7 s in the best run; idle, 0.3-0.7 s |
| 12 phases instead of 4 | At 35% load, student p50 14.6 to 13.3 ms and p99 27.5 to 25.9 ms, for 0.8 more cores. At full load, no difference. |

## What did not

- **Sharding arenas over router threads.** I expected the verifying thread to be the bottleneck. It
  was at a quarter of a core in each router, so I did not build this.
- **Fixed-layout batches.** Protobuf parsing was 0.1 cores in the routers and about 0.05 in the
  sequencers. The rest was cache misses on per-arena state, which no format changes.
- **Stepping while the log syncs.** A typical tick takes 20 us, so there is little to overlap.
- **Short scheduler slices** (`sched_setattr`, 300 to 500 us) for event loops and the log thread.
  Idle: p99 59.8 ms against 53-63 without.
- **Niceness 5 for the simulators' workers.** Arenas fell to 25 ticks/s: the workers are on the path
  too. Real-time priority was refused in the measuring environment, so it is untested.
- **More threads.** With 16 viewer loops instead of 8, routers took 7.1 cores instead of 5.8, because
  spectators absorb any spare loop time, and student latency did not improve.
- **The WAL on tmpfs**, as a bound for what quieter disks could give: 2 to 4 ms of the p99 at 35% load.

## Result

Idle, three runs each, student p99: `school_day.json` 53, 57 and 80 ms; `full_arenas.json` 22.6, 22.9
and 28.5 ms. In the worst run of each the virtual CPUs waited 20 to 46 s for the host. One run of an
uneven workload (816 arenas of all five scene kinds, all three arrival patterns, and 300 classes that
join within one second) gave 19.6 to 22.7 ms by group and a join p99 of at most 80 ms.

I blamed the generators' read queues for 15 ms, because their student processes were 60% busy. With 16
instead of 11 of them, three 17 s runs gave 39 to 43 ms and three others, with more host contention,
57 to 74 ms. The full-length runs did not improve: time moved from the wait stage to the view stage.
So the machine as a whole is the limit. 27 cores are busy, a tick's median age at the student's write
is 13 ms instead of 5, and the idle 3.5 to 4.3 cores do not shorten the run queues. Pinning is untested.

## Deferring ticks without commands: rejected

Most ticks of a two-student class have no command. Commit 28d9e2f let such a tick share a student's
write with the next two while CPU was short, and was reverted. Viewer loops fell from
6.9-7.2 cores to 5.9 and the student p50 from 45-59 ms to 34, but the p99 stayed at 95 ms. More
important, it delays exactly the ticks that the latency figure does not sample, while students watch
all of them. The figure would have improved more than the service.

## Bounding a router's lag

Only the replicas could slow an arena, so a router that could not keep up fell behind until its
links overflowed at 64 MiB. Dropping frames would make it worse, because each gap costs a snapshot
per arena. Pausing on a "late" notice stutters, and would throttle a router that is merely far away.
So a late router reports its newest tick, and the leader keeps a window of 16 ticks, as with the
replicas. It holds only while all watchers are behind: otherwise one slow router could slow a class
that is served elsewhere. The price is that such a router's own viewers stay stale.

## Scheduling and the third replica: no gain found

For 0.4.0 the p99 was 158 to 218 ms. One run on 32 cores changed its variant every 1.5 s, because separate runs differ by more than any variant.
The host withheld 2 to 7 cores in the four usable runs, and 14 to 19 in two more. Without a variant, `school_day` had 4.9 idle cores, and yet:

| Threads | Count | Running, cores | In a run queue, cores |
|---|---|---|---|
| Routers' viewer loops | 12 | 5.5 | 5.3 |
| Students' generators | 16 | 5.5 | 6.2 |
| Simulators' live workers | 18 | 7.9 | 6.6 |
| Simulators' loops | 3 | 0.8 | 1.6 |
| Sequencers' loops | 3 | 1.0 | 1.2 |

So a viewer loop sleeps for a tenth of the time although it runs for under half, and any disturbance leaves a backlog. I suspect that the kernel
does not wake a thread on a virtual CPU that the host has descheduled, but did not confirm it.

Student p99 in ms, over three or four periods per cell. It followed the stolen time more than the variant.

| Variant | `school_day` | The same at 75% | `full_arenas`, two runs |
|---|---|---|---|
| None | 231 | 178 | 103, 143 |
| The third replica's jobs go last in the queue | 314 | 191 | 153, 264 |
| They run at niceness 10 | 325 | 221 | 145, 144 |
| The same, three ticks at a time | 258 | 187 | 132, 109 |
| The same, six ticks at a time, and spectators' generators under `SCHED_IDLE` | 272 | 166 | 178, 168 |
| Only the latter | 284 | 155 | 175, 186 |
| Slices of 300 us for the sequencers', simulators' and verifying loops | 285 | 176 | 123, 76 |
| Niceness -10 for those loops | 336 | 378 | 282, 384 |
| Five cores for those loops alone | 241 | 157 | 143, 179 |
| Separate cores for each role | 301 | 127 | 158, 279 |
| Slices of 100 us for all threads | 227 | 205 | 230, 168 |

Only the higher priority had a consistent effect, and it was bad: those loops took more CPU time, presumably in smaller batches.
Separate cores saved the sequencers a tenth of their time, and deserve a run on a host without other tenants.

Commit dcf5bbfd has the variants for the third replica. On four cores, three or six ticks at a time saved 8 to 12% of the simulators' time in `solo_practice`
and 4 to 6% in `full_arenas`; the unchanged routers took up to 7% less in the same periods. That is about half a core of 28, and
a simulator with a backlog already runs several ticks per job. In exchange, a frame would wait for the slower of two replicas instead of the second of three.

The second path is not a cause: at a p99 of 233 ms on four cores, at most 5% of the students used it after the warm-up.

## Where the time goes in 0.5.0

9d121870 on an idle 32-core machine, with a student p50 / p99 of 37 / 108 ms. A tick's age in ms, at p50 / p99, was 4.6 / 16 when committed,
7 / 20 when a simulator received it, 12 / 32 when published and 14 / 32 when verified. No thread is saturated by its own work:

| Threads | Count | Running, cores | The busiest | In a run queue, cores |
|---|---|---|---|---|
| Routers' viewer loops | 12 | 6.6 | 0.72 | 4.8 |
| Routers' verifying loops | 4 | 0.9 | 0.26 | 1.8 |
| Simulators' live and heavy workers | 36 | 9.3 | 0.47 | 7.6 |
| Simulators' loops | 3 | 0.8 | 0.28 | 1.6 |
| Sequencers' loops and log threads | 6 | 1.3 | 0.35 | 1.8 |
| Students' generators | 16 | 6.3 | 0.40 | 5.8 |
| Spectators' generators | 9 | 1.4 | 0.16 | 5.1 |

Meanwhile 4.1 cores were idle. A trace of context switches (`perf record --switch-events`, an eighth of the load on five cores) shows a router,
two workers and several loops sharing one CPU for 50 ms while two others are half idle. So the kernel's placement of woken threads
makes the tail. `solo_practice --tls`, with 8 idle cores, had a p99 of 30 ms in the same series.

Each figure below is the student p99 of one run with 6 to 14 measured seconds, in which the host took at most 0.5 cores. Nine further runs lost 3 to 18 cores
and had 185 ms or more. Series A and B ran 9d121870, and series C 9a89131f, each on another machine. "Fewer polls" means three or four spectators' generators
instead of nine, and student polls every 0.7 to 1 ms.

| Variant | A | B | C |
|---|---|---|---|
| None | 88, 104, 108 | 79 | 64, 69 |
| jemalloc's default `lg_extent_max_active_fit`; the same CPU time in every role | 101 | | |
| Fewer polls, which saves 0.4 to 0.6 of the generators' 7.9 cores | | 56 | 72 |
| Generators on 9 or 10 cores of their own | | 50 | 80; with fewer polls 84, 100 |
| Generators confined to 10 cores that nodes may use too, with fewer polls | | | 78, 107 |
| Routers and generators apart from simulators and sequencers | | 50 | |
| Slices of 4 to 6 ms for workers and spectators' generators | | | 79; with the generators apart 66, 104 |
| Workers under `SCHED_BATCH`, spectators' generators under `SCHED_IDLE`, and slices of 0.1 to 0.5 ms for the loops | | 99 | |
| Everything on 31 cores | | | 101 |
| **Sequencers on cores of their own**, alone or with other roles apart too | 63 | 52, 55, 56 | 41 |

With 0.8 to 2 cores lost, four workers per simulator instead of six gave 105 ms, 20 viewer loops 121 ms, and niceness 4 for the workers 108 ms.

My wrong guesses:

- **The heavy queue's niceness starves the largest arenas.** The largest arena and the next seven have the p99 of the others, usually within 5%.
- **The generators' polling keeps idle cores from pulling work.** Series B seemed to confirm it, and C did not.
- **Longer slices for workers let the loops preempt them.** With one worker and one loop on one core, the loop's wake-up delay at p90 does fall from 1.4 to 0.1 ms. The cluster gained nothing.
- **A tick waits for one stalled worker's queue.** Workers share one queue, and each task wakes another worker. Only the batch that a stalled worker has begun waits, and the other two replicas cover it.

### Rejected: reserved CPUs for the sequencers

In f8c65188 the benchmark ran the sequencers on four CPUs, and nothing else on two of those, from 1,000 arenas and 32 CPUs on. It was removed because it changes
the measurement's layout for some workloads and not the service, and figures would no longer compare with earlier releases.

Alternating runs of 6ab4b71c with this change on a fourth machine, with 7 measured seconds each. The unpinned runs had their affinity widened 2 s before
the end of the warm-up. Cells have the student p99 in ms, and in brackets the cores that the host took.

| Workload | Reserved | Unpinned | Reserved, and the generators apart |
|---|---|---|---|
| `school_day` | 68 (0.2), 82 (0.1), 134 (1.1) | 95 (0.1), 129 (0.8), 152 (1.3) | 99 (0.9), 109 (0.7); a third run exceeded the series' time limit |
| Its commit p99 | 7, 9, 27 | 16, 26, 34 | 14, 12 |
| `full_arenas` | 25 (0.2) | 25 (0.1) | |
| `solo_practice --tls` | 60 (0.1) | 209 (0.1) | |

The ranges overlap, and the machines differ by more than the gain. `school_day` still misses its target. It keeps 27 to 28 of the 32 cores busy, and the runs
of any workload that reached 30 ms had 7 or more idle cores. So about four cores must be saved, and no role's profile has a function above 15%.
