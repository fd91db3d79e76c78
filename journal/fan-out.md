# Fan-out under load

All runs were on a 32-core machine shared with builds and other benchmarks. Where the load
generator's own timers were over a few milliseconds late, a run says little about latency.

## Four router cores

`hot_arena.json --router-cores 4`, with the queues of router-design.md and nothing else:

| Generator timer lateness p99 | Student p99 | Spectator p50 / p99 | Resyncs |
|---|---|---|---|
| 2.0 ms | 23.7 ms | 38 / 75 ms | 0 |
| 0.6 ms, with `perf record` on the routers' cores | 35 ms | 49 / 1,450 ms | 2,335 |
| 44 ms | 80 ms | 158 / 1,892 ms | 5,375 |
| 152 ms | 109 ms | 450 / 4,456 ms | 26,724 |

81% of the router's time is in `sendmsg`, so there is little left to gain in user space. In the bad
runs `ss` showed the backlog in the viewers' receive queues, not in the routers' send queues. The
resyncs come from clients that left a router after a probe timeout of 250 ms, which adds snapshots to
an overload; the first row is the only one with the spectators' timeout at 750 ms.

## Pacing

Wrong guess: that a loop which writes whenever it can uses only spare CPU. That holds on cores of its
own. With everything on one otherwise idle machine, the routers took 7.5 cores and the viewers that
they woke 10 more, in bursts, and student p99 was 49 ms with commit p99 at 19 ms.

A loop cannot see the machine's load through `Environment`, but it can see that a tick posted by the
main loop arrived late. `SpectatorPacer` adds 8 ms to the spectators' write cycle on each such tick
and takes 0.04 ms off on each other one. Pacing by rate keeps the writes staggered; holding each
spectator for three ticks would have released them all at once.

| Run, without / with pacing | Router cores | Generator cores | Ack to view p99 | Resyncs |
|---|---|---|---|---|
| `hot_arena` | 7.7 / 4.2 | 10.3 / 7.7 | 8.6 / 5.8 ms | 0 / 0 |
| `router_crash`, machine saturated | 4.2 / 3.7 | 7.2 / 7.0 | 126 / 94 ms | 15,522 / 8,389 |

These are single runs, and the paced `hot_arena` run hit a 3 s disk stall, so it has no student p99.
Three alternating pairs with 3,000 spectators and all processes on four contended cores showed no
gain: student p99 63 / 69, 43 / 40 and 32 / 36 ms. There the routers were already starved into
batching. So the CPU saving is measured and the latency gain is not yet.

## Many small arenas

With 1,000 arenas per router (`school_day.json`), frames queued for seconds in the sockets from the
simulators. Half of the verifying loop's time was in the allocator:

- Clearing a Protobuf `oneof` frees its submessage, so the "reused" message allocated every frame.
- The verifier kept ticks in two `std::map`s.
- Frames were freed by a viewer loop, into the main loop's malloc arena.

The fix merges into a kept submessage, uses two vectors that normally hold one element, and makes the
main loop's ring slightly the longest. Timers also skip feeds that released a frame within the last
tick. Together, with 500 arenas per router, the loop went from 0.36 to 0.18 cores (one `perf` sample
of 3 s each); I did not measure the four changes apart.

## On an idle machine

One run each at 13f2e77, 32 cores, generators on the same machine, with pacing:

| Run | Router cores | Student p99 | Spectator p99 | Commit p99 / max |
|---|---|---|---|---|
| `hot_arena` | 7.2 | 21.8 ms | 56 ms | 2.9 / 6.2 ms |
| `--router-cores 4` | 3.7 | 23.1 ms | 75 ms | 2.2 / 6.4 ms |
| `--tls --router-cores 6` | 5.8 | 23.4 ms | 86 ms | 1.9 / 23.7 ms |

Before pacing, unconfined `hot_arena` had a student p99 of 49 ms, but on a host that was short of CPU,
so that is no evidence for pacing. `router_crash` had 14,039 viewers live again in 2.1 s, with other
students at a p99 of 43 ms (36 ms in one run before pacing). In `school_day`, the cheaper verifying
loop and four routers instead of two took the p50 from acknowledgement to view from 1,520 to 35 ms;
student p99 is 156 ms, with 27 of the 32 cores in use, 9 of them by the generator.

## io_uring, priority and pinning

None was kept. The machine was also compiling.

A bare sender on one core, 700 sockets, 650 bytes per tick, alternating with the router:

| Sender | us per write, three runs |
|---|---|
| `send` | 12.0, 10.4, 11.5 |
| io_uring, one submission per tick | 11.1, 11.3, 11.7 |
| The router (`viewer_costs.py write`) | 12.1, 12.1, 14.2 |

The time is in the TCP stack, not in entering the kernel. io_uring would also need each result before
the viewer's cursor moves, so I did not build it into the router.

For threads I changed running routers with `renice` and `taskset`: 16,000 spectators on four cores,
two runs each.

| Viewer loops | Student p99, ms | Spectator p99, ms |
|---|---|---|
| Unchanged | 24.0, 23.8 | 91, 113 |
| At nice 5, below the verifying loop | 23.6, 24.3 | 151, 90 |
| Each pinned to a core | 22.7, 23.6 | 98, 92 |

Pinning may gain 0.7 ms, which two runs cannot tell from noise, and is wrong on a shared machine.

## Delivery to many small arenas

With 1,200 arenas of `school_day.json`, 78% of the viewer loops' time is in the kernel. The largest
function of ours takes 1.7%, and the lookup of a frame's audience 0.5%. The lookups of a stream, two
per write, are now in open-addressing tables; I did not measure that change alone. What remains is one
write per student per tick.

## The school link

The kernel lacks `netem`, so `bench/routers/school_link.py` forwards packets between two TUN devices,
and real TCP sees the loss. Its first version used one process for 330 connections, and reported a
median of 2 s and 172 resyncs, all caused by its own backlog. It now uses six and prints their load.

## Figures of 0.1.0 on a loaded machine

These are from a 32-core AMD EPYC virtual machine with 20,000 open files per process, while it was also
compiling. Workloads are in `bench/workloads` and scripts in `bench/routers`. No run had a violation.

| Measure | Result | Command |
|---|---|---|
| Memory per viewer, without the kernel's | 0.8 KiB; 17.4 KiB with TLS | `viewer_costs.py memory [--tls]` |
| CPU per write | 12.1 to 14.2 us, where a bare `send` loop took 10.4 to 12.0 | `viewer_costs.py write` |
| 1,000 of 10,000 spectators stop reading | Student p99 23.3 ms and spectator p99 73 ms, against 24.3 and 78 without them. Memory is level after 10 s. | `viewer_costs.py stalled` |
| Links of 40 ms round trip, 1% loss and 1 Mbit/s, with 581 bytes per tick | No resync in 70 s; spectator p50 61 ms, p99 186 ms | `school_link.py`, as root |
| An audience grows from 200 to 20,000 in 5 s | Join p99 379 ms; students' p99 27 ms | `viral_arena.json` |
| 24,000 spectators arrive at two cores that carry 6,000 | The running class has a student p99 of 22 ms and a spectator p99 of 194 to 284 ms | `router_overload.json --router-cores 2` |

Recovery from a TLS crash that displaces 3,200 viewers onto two loops takes 1.8 to 3.3 s.
