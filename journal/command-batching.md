# Holding commands at the gateway

## Problem

At 9,000 commands/s the two gateways used 0.52 cores: 57 us per command. `perf` put 85% of that in
system calls, 58% in `send` alone, with a large part spent waking the receiver. A gateway is idle
between commands, so nearly every command gets its own write to the leader and wakes it. The
sequencers spent 32% of their time in `epoll_wait` and `recv`.

## Idea

A command gains nothing by arriving early in its tick. The leader tells the gateway where its tick
deadlines lie; the gateway converts them to its own clock, holds commands for up to 4 ms, and
forwards at once within a margin around each deadline. In a simulation with constant latency, no
command moved to a later tick and there were less than a quarter as many writes.

The implementation is commit 4eaf699; the next commit removes it.

## Measurements

One arena, 300 students, 28 commands/s each with Poisson arrivals, 12 s per run, alternating. The
machine (32 cores) was shared with builds and other tests, so differences under about 1.5 ms are
noise. "Wait" is the report's `wait_and_transit` stage. Cores are gateways plus sequencers.

| Setting | Variant | Student p99, ms | Wait p99, ms | Cores |
|---|---|---|---|---|
| Load average 44-65 | Immediate | 24.5, 22.8, 24.3 | 18.1, 17.3, 18.2 | 0.83, 0.87, 0.89 |
| | Margins 1.5 before, 1 after | 28.5, 24.8, 28.9 | 20.7, 18.2, 20.7 | 0.64, 0.77, 0.76 |
| Whole run on 4 cores | Immediate | 28.7, 27.4, 26.5 | 23.2, 20.1, 20.5 | 0.63, 0.70, 0.62 |
| | Margins 1.5 before, 1 after | 27.3, 27.0, 25.7 | 20.5, 20.5, 21.5 | 0.61, 0.59, 0.47 |
| Load average 25-40 | Immediate | 21.0, 22.7, 23.7 | 17.2, 17.7, 17.5 | 0.78, 0.84, 0.80 |
| | Margins 2 before, 3 after | 23.4, 21.5, 51.6 | 17.8, 17.4, 17.2 | 0.72, 0.67, 0.66 |

The 51.6 ms run had a normal wait stage, so its stall was later in the path.

With 100 classrooms (about 23,000 commands/s) the gateways used 1.01 cores either way in the one pair
of runs that had enough CPU, and the student p99 was 20.8 ms immediate against 28.2 ms held. The other
four pairs were starved of CPU and say nothing.

## What I got wrong

- I expected no latency cost. With the narrow margins, 2-4.6 ms were added at p99 on a busy machine.
  A late timer makes all held commands miss their tick, and a clock conversion that errs early by more
  than the margin starts holding before the true deadline. Wider margins removed the cost from the
  wait stage; I did not separate the two causes.
- I expected the saving to grow with the command rate. It does not on one machine: a busier gateway
  already finds several commands per iteration, and the write of each acknowledgement remains.

## First decision

Removed. It saves about 0.13 cores per busy arena, and puts a timer on the path of the number that
matters most. It may pay when dozens of gateways each talk to many leaders, where natural batches are
small; that was not measured.

## Second attempt, on separate machines

That case arrived with `full_scale.json`: 14 gateways and 3 leaders at a quarter of the load, where a
packet between hosts costs over 100 us (journal/neighborhoods.md). The fixed margin was the weak point
of the first design, since all held commands shared one release time just before the deadline. Now a
command waits for half of the time that remains, and for 4 ms at most, so the other half always
absorbs a late timer. It does not wait from 0.5 ms before the deadline until 1.5 ms after it.

One run each, in this order, on the same hosts, with the sequencers' main threads about 75% busy:

| Variant | Packets per second at the sequencers | Commit p50 | Student p50, busy / classrooms | Student p99 |
|---|---|---|---|---|
| Half of the remaining time (an earlier run) | 43,600 | 5.1 ms | 31.5 / 25.6 ms | 57 / 48 ms |
| Immediate | 94,300 | 7.3 ms | 34.2 / 28.7 ms | 68 / 57 ms |
| Half of the remaining time | 41,300 | 4.9 ms | 32.3 / 27.3 ms | 57 / 57 ms |
| The same, but no wait in the last 3 ms | 51,200 | 5.7 ms | 37.1 / 28.5 ms | 70 / 60 ms |

The p99 varies by 10 ms between equal runs, so only the packets and the commit time are firm. Gateway
CPU did not change (5.0 to 5.2 cores): it goes to the students' sockets.

## Decision

Kept, in commit 1676db7. It more than halves the packets that reach a leader, and the commit shares
the leader's thread and network interface with them.
