# Student loops, and where a router's 20 us per write go

> This entry describes code that was not merged. Its figures, names and fixes do not apply to any release.

## Problem

`class_period --tls` cost 7.3 to 7.9 router cores against a floor of 3.6: 20 us per write, where the prototypes
took 9 to 11. Each viewer loop also accepted connections, checked tokens and wrote to spectators between students' commands.

All runs here use half of `class_period` (50 arenas, 1,500 students, 5,500 spectators) for 16 s with `--tls`, on 16 virtual CPUs, with
data in memory. The other 16 CPUs were compiling. The load needs 187,000 writes and 15,000 reads per second, and
`/proc/net/snmp` agreed: there were no surplus writes to find.

## The profile beside the roofline

`perf` with kernel symbols, in us per write. The first column is from before any change, and includes
students who used both paths without cause (two-paths).

| | Before | After | Prototypes |
|---|---|---|---|
| `send`: TCP, buffers and timers | 5.7 | 5.5 | 4.1 on veth |
| `send`: the client's receive path, which loopback charges to the sender | 3.7 | 3.6 | About 3.5 |
| `send`: notifying and waking the client | 1.8 | 1.6 | None: readers polled |
| Cipher | 1.4 | 0.9 | 0.8 |
| Other user space, with commands and verification | 3.9 | 2.9 | None |
| Sleeping, waking other loops, `epoll_wait` | 2.5 | 2.4 | None |
| Reads and other system calls | 0.6 | 0.5 | 0.7 |
| Sum, under `perf` | 19.7 | 17.4 | 9 to 11 |

- `send` alone takes 10.7 us, so at full size it exceeds the floor and is 4 of the 4.4 cores of the target. It has no hot spot.
  Its top symbols are the first to touch each kernel object, which suggests cache misses: the client's CPU has written both sockets since the last send.
- A sleep costs about 20 us in `finish_task_switch` alone. The routers sleep 15,000 times per second, over half of them for a command.
- A quarter of the load on routers of one loop took 14.4 us per write.

## Design

A public loop accepts a connection and checks its token. If that is a student's, the socket moves to a student loop, with its TLS state and
unread messages. Moving it at the upgrade, by a hint in the URL, would have been simpler, but anyone can send a hint.

There are `thread_count` loops of each kind, because a router may have only students or only spectators. An unused loop costs
nearly nothing, so `StudentPlacement` fills them in order. Standby connections start from the other end, so that a failover does
not double the load of the busy loops.

## What each change gained

| Change | Gain |
|---|---|
| Student loops with the next three rows, in three alternating pairs | 3.44, 3.47, 3.50 to 3.30, 3.20, 3.24 cores. Student p99 stayed at 21.6 to 22.5 ms |
| Frames wait up to 4 ms for a loop without students | Those loops sleep 280 times per second instead of 1,500 |
| One command batch per leader for all loops | 2,800 batches per second instead of 5,900 |
| Writes in batches of 32: prefetch, encrypt all, then send all | Our write path fell from 6.4% of the samples to 3.5%. The cipher, which I expected to gain most, gained nothing |
| Calling the cipher's provider directly | libcrypto and libc fell from 9.6% to 7.9% |
| Reading commands after each batch instead of after 400 writes | Student p99 21.9 and 21.3 ms against 22.9 and 21.9 |
| At most 40 students of an arena on a loop, while there are loops | Nothing measurable at half size: 19.7 against 19.8 ms on `hot_arena` |

I expected a third of the cores from fewer wake-ups, and got 6%. The wake-ups for frames went, but students' loops are now idle more often
when a command arrives.

On separate machines, ticks were 10 ms old when verified (20 ms at p99), and a cycle of 76 ms gave spectators a p99 of 106 ms. So
`LargeAudienceCycle` shortens it to 67 ms at that age, which by calculation gives 97 ms for 13% more of their writes. It does not follow ages
above 20 ms, where more writes would feed an overload.

## Tried and not kept

| Option | Result |
|---|---|
| Reno instead of this kernel's BBR | 3.16 cores against 3.27 and 3.24, and 3.54 in a disturbed run under `perf`. Debian's default is CUBIC, so it would only override an operator's choice |
| 8 classes per loop instead of 16 | 3.37 cores against 3.23, and the same p99 |
| A spectator cycle of 83 ms less the ticks' age, instead of 76 | About 2% of the cores, at a p99 of 96 ms instead of 91. Gaps then exceed the five ticks that the web app smooths |
| Time slices of 0.5 ms for live threads and 4 ms for the others (`sched_setattr`) | Other students' p99 in a router crash: 35.7 and 31.5 ms, against 30.5 and 31.0 |
| `SCHED_IDLE` for handshake threads | That p99 fell to 21.5 ms, but recovery took 2.9 s instead of 1.5. Another process could starve them for good |
| The same for the generator's spectators too | 25.1 and 22.7 ms, in 1.7 and 1.8 s. So that p99 comes from sharing saturated CPUs with 6,500 clients' handshakes |

Not built: leaving commands in their sockets until shortly before a deadline. With six phases, a deadline is near for half of the time, so
I calculated at most 3% of the cores, for a second timer on the command's path.
