# A router's wake-ups and hand-offs

## Problem

At full size the routers took 92 cores, or 14 us per write, against a roofline of 5. A frame of a classroom wakes every viewer loop for a few writes each,
and on a host that loses CPU time each hand-off delays a tick. The small load below has about 570 students, 660 spectators and 4,700 commands/s on two routers of
eight loops, with TLS and without standbys, on five shared cores.

| Per second | `send` | `recv` | `epoll_wait` | Wake-ups by `eventfd` | `timerfd_settime` | Context switches |
|---|---|---|---|---|---|---|
| System calls | 45,700 | 7,700 | 13,800 | 5,900 | 2,800 | 14,200 |

So a student-tick is one `send` and a command about one `recv`. There are two TCP segments per write, because the client acknowledges each. `send` takes half of
the time, our code and the cipher 30% with no function of ours over 1%, and sleeping and waking 16%. No function of the revocation checks per frame and per command appears in the profile.

| Viewer loops per router | 1, on the verifying thread | 3 | 8 |
|---|---|---|---|
| Router cores, three alternating runs | 0.70, 0.71, 0.73 | 0.96, 0.88, 0.93 | 1.00, 0.93, 1.10 |

## Tried, and not kept

The runs on 32 cores lasted 10 to 15 s. Times are p99 in ms.

| Design | Result |
|---|---|
| The verifying thread runs an idle loop's iteration itself, for up to 48 writes at a time and 40% of its time (1a0129a8) | The small load had 1,900 wake-ups by `eventfd`. With 56 classrooms on 32 cores: 1.82, 1.95 and 2.03 cores instead of 1.84, 1.96 and 2.12, or 5% less relative to the other roles. Students had 20.0, 19.9 and 20.2 instead of 19.6, 19.6 and 19.9. That does not pay for running one loop on two threads |
| Twelve routers of one thread instead of two of six | `class_period`: 5.3 cores instead of 4.8, in the only runs with under one core stolen, and no lower p99. Each router verifies the large arena, and small audiences get six times the budget of writes |
| Reading sockets after 34 students' writes instead of 400 (`kLiveStudentWriteCost = 12`) | See below |

I expected the first to approach the cost of one thread. But commands still wake the loops, each loop still keeps its own ring, and the writes that count most exceed the budget.

### Shorter slices

A saturated loop reads at most 64 sockets per 400 writes, so commands queue. Shorter slices cut that wait in all six pairs of runs:

| Load | `wait_and_transit` | Student | Spectator |
|---|---|---|---|
| `school_day`, slices of 400 | 104, 92, 82 | 176, 116, 104 | 901, 314, 311 |
| The same with 34 | 75, 53, 61 | 168, 75, 116 | 578, 309, 530 |
| 900 students on five saturated cores, 400 | 68, 95, 82 | 77, 119, 91 | 92, 123, 94 |
| The same with 34 | 55, 62, 48 | 83, 95, 68 | 185, 202, 175 |

But the wait partly moves to the frames, and spectators starve sooner, because the students' queue is rarely empty. The students gained in only four of the pairs.
It is the first thing to try on hosts that lose CPU time; the `FanOutLoad` tests assume 400 writes per iteration.

## What stands in the way

The kernel's `send` costs about 10 us here with the receiver's softirq, not 5, and each student needs 60 per second. Removing every wake-up would save about a quarter of
a lightly loaded router and less of a busy one, so routers cannot reach their roofline on these hosts.
