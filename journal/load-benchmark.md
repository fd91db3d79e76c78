# The load benchmark

## Problem

The generator must hold tens of thousands of connections under a limit of 20,000 open files, time
from when a command was due, and check every promise, on the machine that also runs the cluster.

## Processes and blocks

Clients are cut into blocks (50 students or 1,000 spectators of one arena) and packed onto
single-threaded processes by estimated cost. Students and spectators never share a process: a tick
reaches 1,000 spectators at once, and a student queued behind them would measure the generator.
The same division serves several hosts, so a local run is `prepare`, `generate` and `report` in one.

Measured cost: 1.75 cores for `hot_commands.json`, and 5.9 for `hot_arena.json` with 20,300 viewers.
A profile of `school_day.json` was flat: 49% (students) to 63% (spectators) in the kernel, and about
9% in three hash lookups of the stream id, one per layer. I left it.

## Spectator latency without 180 million samples per second

`hot_arena.json` has 9,000 commands/s and 20,000 spectators, and a spectator does not know when a
command was due. Sampling spectators would hide a starved minority. Instead each block records, per
tick, run-length counts of arrival times at 0.25 ms, and the report combines them with the due times
of that tick's commands. That covers every pair. A spectator that skips ticks through a snapshot is
charged the wait for each of them.

## Checking staleness independently

Comparing a viewer's status with `closed_at` would check the client against its own input. The check
uses the first time at which any client learned of a tick, and acknowledgements count. They bypass
simulators and routers, so a pipeline that delays all viewers equally is caught too.

## Stages: a wrong guess

I first split latency at the client's estimate of `closed_at`. On `smoke.json` that gave a median of
4.1 ms from due to tick deadline, where it must be about 8.3, and 5.8 ms from there to the
acknowledgement, while the leader measured 1.5 ms to commit. The estimate is a lower bound that
loosens by 1 ms per second between probes: right for staleness, useless for timing. The stages now
use the commit latency that the leader puts in each acknowledgement.

## Faults

- `tc netem` is not available on the test kernel. nftables in a private network namespace is, and it
  cannot touch other traffic or outlive the run. The rules drop on input, so the sender gets no error.
- Copying the old disk into place at the time of `stale_disk` made the next fault of
  `overlapping_faults.json` 126 ms late on a loaded machine. Copies are now made during warm-up and
  renamed.
- "Unaffected students" first excluded everyone who lost any connection or epoch. In `chaos.json` that
  left nobody during the router fault, because leaders were moving back after the previous fault at
  the same time. Only the kind of loss that a fault can cause now counts.

## First results

Commit `54b12a8`, one run each, on a 32-core AMD EPYC virtual machine that was also compiling (load
average 15 to 33). No run had a violation.

| Workload | Student p99 | Other |
|---|---|---|
| `smoke.json` on 2 cores | 21.8 ms | 1.2 cores with the generator |
| `hot_commands.json` | 22.6 ms | Commit p99 4.3 ms, max 19 ms; spectator p99 32 ms; 668 bytes per frame; 2.5 server cores |
| `failover.json` | 68 ms steady | Gaps: sequencer killed 79 ms, paused 208 ms; generator lateness p99 7 ms |
| `chaos.json` | 48 ms steady | Gaps: sequencer cut off 196 ms, machine killed 106 ms, no quorum 2.13 s |

Later runs at load averages of 40 to 70 say nothing about speed, but they tested overload: with
latencies of up to 29 s, `school_day.json` (twice), `hot_arena.json` (25,533 resyncs) and
`overlapping_faults.json` still had no violation. Both runs of `school_day.json` failed the separate
check that every arena ticks at the end (241 and 31 of 2,000 did not).

## A cheaper generator

The generator shares its cores with the nodes, so its cost and its queueing count as their latency. The goal was half the cost, with the real client core for every viewer.
Three changes gained 15 to 25%: student processes poll every 300 us (spectators: 1 ms), with timers on the same wake-ups; a deadline that recedes with each frame
no longer fires (`DeadlineQueue`); and a message prefetches its client, observer and view. Polling delays a command and a read by one interval and the timer slack each, so it errs only upward.

Alternating runs of 30 uneven classrooms without TLS, on four cores of a shared machine:

| | Generator cores | Student p99, ms | Lateness p50 / p99, ms |
|---|---|---|---|
| Before | 0.72, 0.70, 0.68 | 23.9, 21.7, 27.1 | 0.07 / 2.6-3.2 |
| After | 0.53, 0.49, 0.54 | 19.5, 18.6, 19.1 | 0.23 / 1.0-1.3 |

The unchanged simulators also took 11% less in the second row; relative to them the gain is 16%. A later series removed one change at a time:
0.63, 0.62 and 0.57 cores with all; 0.63, 0.63 and 0.65 with the former poll intervals; 0.66, 0.63 and 0.64 without prefetching.
So each gains about 5% at this size, which is near the noise. The timers were not measured alone.

The remaining profile is flat, and 54% of it is the kernel: `recv` 20%, of which 13 points send and process its ACK; `send` 12%; task switches 11%; `epoll_wait` 7%.
Polling also spares the routers a wake-up per write, so compare servers only under one generator.

This generator was reverted once, because a test behind HAProxy timed out while it waited for its 66 viewers. The suspect was a lost
timer in the new deadline queue, and that was wrong. With six such clusters on four cores, 29 of 42 runs timed out, and in each of
them all clients were connected: the six students used both paths, so the gauge read 72. The test had already needed 81 s instead of 8
before the change. [two-paths.md](two-paths.md#stalls-that-both-paths-share) has the fix.
With it, 18 of 18 runs passed when the six clusters started 1 s apart. Started at once, 12 of 18 still exceeded 25 s, for another
reason: the cores were saturated, HAProxy's health checks timed out, and clients kept reconnecting.

## A second attempt at half the cost: missed

Two builds ran in one benchmark, one in each of two equally loaded student processes, and then changed places. The same build in both
differed by up to 2.5%. The load was about an eighth of each workload, on four saturated cores of a machine with a load average of 100 to 300.
A saturated process never sleeps, so these figures leave out what polling gains.

| Change | Workload | CPU time of a student process | Kept |
|---|---|---|---|
| Five prefetch stages across a batch of reads, including the records; one clock read fewer | `school_day` | -3%, -1% | Yes |
| The same, with `DeadlineQueue` as a tree of lower bounds, 16-byte timers and a Protobuf arena (not measured apart) | `school_day` | +1%, -5% | Yes |
| | `full_arenas` | -3%, -5% | |
| | `solo_practice` | -7%, -9% | |
| Prefetching a decoder's whole frame model | `solo_practice` | 0%, -2% | No |
| All `recv` calls of a batch before its handlers, for the instruction cache | `school_day` | +2%, 0% | No |
| Edge-triggered input, CUBIC instead of BBR, and a private descriptor table, together | `school_day` | -2%, -1%, -1%, +4% | No |
| The program's text on huge pages | `school_day` | 0%, -1% | No |
| **Now against 0.3.0's generator, on one cluster** | `school_day` | -7%, -7%, -1%, -5% | |
| | `solo_practice --tls` | -1%, -2%, -8%, +9%, -10% | |

The spectator process took 13% less than 0.3.0's, in two separate runs each.

I expected a fifth from the prefetching, because the top functions were first accesses. Their samples moved to the prefetches instead.
Half is out of reach with a kernel socket per client: the kernel alone takes 45% of 0.3.0's time, and decoding, which the checks require, a tenth.
The present generator's profile of `school_day` on 32 cores was: user space 49%, `send` 16%, the ACKs that `recv` sends 12%, the rest of `recv` 10%,
`epoll_wait` 6%, and page faults 2%. A large measurement should put the generators on [other hosts](../docs/benchmark.md#several-hosts).

## Arenas that may be refused

A client reports `waiting` both for an arena that awaits admission and for an admitted one whose ticks are held. So a block of a `may_be_refused` group
that times out after the load asks the leader for the arena's state, and only `waiting` excuses it. Any other answer gives the arena 5 s more,
because it may just have been admitted. With 30 piles that arrived on four cores, 21 were excused and the others ticked.
