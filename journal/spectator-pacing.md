# Spectators' writes follow the frames

## Problem

`class_period --tls` cost its routers 6.1 to 6.6 cores and `hot_arena --tls` 4.0 to 4.4. A profile of an eighth of `class_period`, on 4 cores that
also compiled, in shares of the routers' time and in us per write at the full workload's 17.7:

| Part | Share | us | Roofline |
|---|---|---|---|
| `send` on the viewer loops | 29% | 5.1 | 5 for both rows, with warm caches |
| The client's receive path, which loopback charges to the sender | 25% | 4.4 | |
| Our code on the viewer loops | 17% | 3.0 | |
| Cipher | 4% | 0.7 | 0.2; see [tls-records](tls-records.md) |
| Their sleeps, `epoll_wait`, reads and other system calls | 7% | 1.3 | |
| The verifying loop, whose share falls as the load grows | 18% | 3.2 | |

No function of ours has over 1%. The kernel's top symbols are the first accesses to a file, a socket and its hash bucket, which a process cannot
prefetch. So the number of writes is what matters most, and that of students is fixed.

Profile with `perf record -C`, not `-p`. A per-task clock restarts a timer at every context switch, which made sleeping 12% of the samples instead of 5%.

## Design

A timer wrote each spectator of a large audience every 76 ms, at any phase of the tick. Its newest tick had then waited 8 ms on average, for nothing.
A write that follows a frame can come every five ticks, or 83 ms, at the same worst case. That is 9% fewer writes, and no wake-up every 2 ms.
Six ticks would exceed 100 ms. Small audiences now go down to the same pace instead of 60 ms.

After a stall all spectators hold the same tick, and would stay one burst. So each frame gives its audience credit for a fifth of its spectators, and
the first of the queue is written early if its audience has credit. A spectator that lacks five ticks, or has waited 76 ms, is written anyway.

My first version (16dc73a4) had one credit per queue. Two audiences with different phases then spent each other's credit: after 50 ticks, writes
still carried four ticks, and their number per frame was uneven.

## Results

Router cores on workloads of an eighth the size or less, with TLS, two routers of two loops, in alternating runs. The machine's speed varied by 30%,
so the last column divides by the sequencers' time, whose binary was the same.

| Workload | Version | Router cores | Data segments per second, in thousands | Loops' sleeps per second | Relative |
|---|---|---|---|---|---|
| 75 students, 2,500 spectators | 1a665cb1 | 0.66, 0.79, 0.81 | 42.8, 42.3, 42.6 | 3,380, 3,050, 3,040 | 4.5, 4.6, 4.8 |
| | 8b95316c | 0.65, 0.56, 0.58 | 39.8, 39.8, 39.8 | 2,040, 2,320, 2,240 | 3.8, 3.6, 3.7 |
| 11 arenas, about 320 students and 1,200 spectators | 1a665cb1 | 0.84, 0.81, 0.71 | 51.9, 51.3, 51.9 | 4,030, 3,540, 4,470 | 2.5, 2.5, 2.6 |
| | 8b95316c | 0.65, 0.84, 0.72 | 48.0, 51.8, 49.5 | 3,690, 3,400, 3,880 | 2.3, 2.3, 2.3 |

So the gains are 21% and 9%. Four runs of the first workload with one router of each version, at a load average above 500, gave only -16, -15, -8 and +6% per
connection. In undisturbed runs its spectator p99 was 93 ms with both versions.

| Change | Own gain |
|---|---|
| Encrypting up to 32 writes before their system calls | 1 to 2% (±2) on each of three workloads, switched on and off every 0.5 s within a run |
| `boost::unordered_map` for viewers and audiences | Not timed alone. The old lookups were 1.7% of a profile with 200 small arenas |
| The pacing | The rest |

## At full size

Three runs each on 32 idle cores, on different days. Other changes lie between the two commits.

| Workload | | 9d4e832c | 9e3dfaba |
|---|---|---|---|
| `class_period --tls` | Router cores; student p99 | 6.1-6.6; 22.4-32.3 ms | 5.0-5.1; 22.1-22.3 ms |
| `hot_arena --tls` | The same | 4.0-4.4; 21.8-22.8 ms | 3.4-3.5; **24.3-24.6 ms** |

So the students beside 20,000 spectators lost 2 ms. With 1,000 spectators (`hot_commands`) their p99 is 21.6-22.0 ms.

## The burst delayed other threads

Each of 12 loops wrote 25 students, and then 333 spectators for 3 to 4 ms. I suspected commands that arrive meanwhile, but the burst ends 8 ms before the
deadline, and sockets are read after every 20 of its writes. The stages showed something else: a tick's age p99 grew by 2.5 ms between verified and written, although
a loop writes its students first. The kernel had queued woken threads behind a loop in its burst, although most of the 32 cores were idle on average. That a yield cures it supports this; I did not trace the scheduler.

`hot_arena --tls`, cut to 13 s with 6 s of warm-up, in three rounds. Times are p99 in ms.

| Variant | Student | Spectator | Tick verified | Tick written to a student | Router cores |
|---|---|---|---|---|---|
| Unchanged | 24.5, 24.7, 23.8 | 91-92 | 5.7-6.9 | 8.1-9.6 | 3.3-3.8 |
| **The burst starts 2 ms after its frame** | 21.4, 21.4, 21.0 | 93-94 | 5.6-6.0 | 5.7-6.1 | 3.5-3.8 |
| `sched_yield` between two slices | 20.9, 21.2, 21.1 | 91 | 5.1-5.7 | 5.6-6.0 | 3.5-3.7 |
| A scheduler slice of 0.3 ms for event loops (`sched_setattr`) | 23.4, 23.6, 23.6 | 92 | 5.2-5.5 | 7.8 | 3.4-3.5 |
| CUBIC instead of the hosts' BBR, which paces with timers | 56 (CPUs stolen), 24.4, 24.2 | 91-92 | 5.9-6.4 | 9.0-9.2 | 3.5 |

I chose the delay. A yield gains as much on idle cores, but gives a whole time slice to any busy neighbor, every 0.2 ms, just when the loop has a backlog.
The delay costs a loop one more wake-up per frame, so it applies only from 200 spectators of one audience on a loop. As committed (f8bfc4ab),
three more runs gave students 21.2, 21.5 and 21.3 ms. `class_period` had 22.1 ms twice with the delay and the prototype of [router-wake-ups](router-wake-ups.md),
against 23.0 and 23.9 with neither; its runs with the delay alone lost CPUs to the host.

What remains above the floor of 17.5 ms is mostly not the router's. A tick's mean age is 1.0 ms when committed, 1.7 when received, 3.7 when published, 4.0 when verified
and 4.2 when written.

## Not built

| Design | Why |
|---|---|
| Subscribing for a standby only when it is activated | Frames take about 12% of the routers' time with 150 small arenas, so it would save 6%. A stall that activates all standbys would start thousands of subscriptions |
| An `epoll` set per phase, read shortly before its deadline | Sleeps and `epoll_wait` are 4% of the viewer loops' time. Arming and disarming 12 sets per tick would cost about a third of the gain, by calculation |
| Reading commands after every 32 students' writes | With 12 phases, a loop of `class_period` writes only 21 to 46 students at a time |
