# Two paths for each student: additions

> This entry describes code that was not merged. Its figures, names and fixes do not apply to any release.

Bursts missed their target of 135 ms, and `class_period`, which has no loss, was worse in each pair of runs.

## Step 3: a late server is no lost packet

The runs from here on use `--tls` and 8 reserved virtual cores of a shared host, with the logs in memory, unless stated. "A quarter"
is `class_period` with 75 students and 2,500 spectators in the busy arena, and 24 classrooms.

Counting confirmed the suspicion. In a quarter, the first 3 s of joins caused 185 activations, and 87 overtakes that each
started 15 s of redundancy. Every stall of a router, a simulator or the client itself looked like loss.

| Question | Chosen | Rejected, by reasoning unless stated |
|---|---|---|
| How is a late server recognized? | The router puts `LateWrite` before a write that is 12 ms later than usual. It is free when on time | A write time in every frame: frames are shared by all viewers. Retransmission counts from `TCP_INFO`: a proxy hides them |
| And a router that is descheduled after reading its clock? | The delay is attributed two ticks later, when the next write has reported it | A clock reading per write |
| And a late client? | Silence needs two polls, 3 ms apart, so that unread frames are read first | |
| What does silence start? | Hedging: the standby gets every tick until the first path resumes, for at most 0.5 s | Waiting for the cause would take too long for a frozen router |
| A router that stays late | Its reported delay raises the client's limit on silence, to at most 200 ms | A router that declines `SetDelivery` would also refuse a frozen router's students |
| What starts alternation? | A delay of 25 ms beyond the router's: 4 s, or 15 s if repeated | An overtake, as before |

After the change the joins still cause 70 to 270 activations, nearly all of which end within a second. In three runs, 23 followed later.

Hedging first alternated too. Together with holding an acknowledgement for its connection's next write, which saves a write per
command, that made the first acknowledgement after a freeze a tick later: 101 ms in virtual time. The test failed, so hedging
now delivers every tick.

## Step 4: bursts

An outage of the link hits both paths, so redundancy cannot help. But most of the delay came after the outage. TCP notices a lost
packet from a later one, and a student's next command follows only after 50 ms on average. Frames have no such problem.

The client knows when a command is missing. A tick's closing time, converted by the probe's lower bound, is the last time at which
a command could be sent for it. If that tick's frame comes without the outcome, the client repeats `SetDelivery`, which needs no answer.
This also replaced the timer for late outcomes, and its estimate of the round trip.

270 students with bursts and 90 at 2% random loss, for 18 s after the warm-up:

| Design | Bursts: p99 / p99.9, ms | 2%: p99 | Router cores |
|---|---|---|---|
| No filler | 151 / 269 | 68 | 0.79 |
| **A filler when an outcome is missing** | 123 / 207, 128 / 237 | 67, 67 | 0.72, 0.66 |
| With `TCP_THIN_LINEAR_TIMEOUTS` and `TCP_RTO_MIN_US` of 20 ms on the server | 121 / 194, 131 / 220 | 67, 68 | 0.67, 0.70 |
| With Reno instead of this kernel's BBR on the server | 125 / 250 | 66 | 0.68 |
| Fillers after every command, until its outcome | 121 / 207 | 68 | 0.69 |

I had expected the socket options to matter most, as in the prototype. With a write at every tick, the server rarely reaches a
timeout. Fillers after every command would double the reads for a gain within the spread of the runs. Neither was kept.

`school_wifi`, cut to 32 s, then had a p99 of 52, 64, 68 and 132 ms, with 90 students per group.

## Step 5: a slow router

A router that runs for 15 ms of every 50 is rarely silent for 45 ms. Two designs were built.

| Design | Student p99 / p99.9, ms, over 10 s with an 8 s fault | Problems |
|---|---|---|
| Each router reports its mean tick age, and the client compares two. Landed in "Use both paths for long only after a delay on the link" | 31 / 56 | The pause adds 7 to 18 ms to the mean, depending on its phase. 4 of 60 simulated runs failed the tests of moving and of staying. Late routers get more probes |
| **A router that the controller marks as slow tells its students** | 23 / 72 | Needs the controller, and misses a router whose links are slow |

The second has no measurement of its own, and cannot flap more than the controller does. All 300 runs of the `TwoPaths` tests with
30 seeds passed. Students return to the router of their join, because otherwise every stall would leave all of them on the other
one. My first return needed no evidence, and went back to a path that carried only frames. It now waits for an answered probe.

## What the standby costs

A quarter, with about 740 students. "Alternating" forces every student to alternate on loopback, which is the only comparison with 0.1.0: its
benchmark has no lossy links, and on an emulated link a server does not pay for the receiver's kernel work.

| | Gateway and router cores | Router memory, MiB | Student p99, busy arena |
|---|---|---|---|
| 0.1.0 | 2.40, 2.42 | 152, 144 | 22.5, 21.6 |
| No standby | 1.35, 1.46, 1.53 | 88, 86, 91 | 23.7, 19.8, 21.1 |
| Idle standby | 1.49, 1.53, 1.54 | 91, 89, 91 | 19.8, 20.7, 20.9 |
| Alternating | 1.66, 1.66 | 93, 89 | 20.3, 20.2 |

The same students without spectators, on emulated links of 30 ms, one run each:

| | IP bytes and packets per second, both directions | Router cores | Router memory, MiB |
|---|---|---|---|
| No standby | 8.8 MB, 70,100 | 0.61 | 76 |
| Idle standby | 8.8 MB, 70,600 | 0.55 | 79 |
| 1% loss for everybody | 13.4 MB, 76,500 | 0.79 | 80 |

So the earlier 0.55 cores were redundancy, and not the second router following every arena, which I had also suspected. Half of `class_period` on
16 cores, where a router has several loops, agrees: 2.96, 2.94 and 3.63 router cores, and 123, 129 and 140 MiB, without a standby,
idle and alternating.

## Faults on real processes

| Router fault, three runs | A student's longest tick gap, ms |
|---|---|
| Frozen | 54, 69, 53 |
| Killed | 50, 49, 62 |

No command took over 88 ms in those runs, and a frozen or killed gateway changed nothing. Behind HAProxy, two ticks and a command
normally take 50 ms. Across a freeze they took at most 83 ms in the TypeScript SDK, 81 in Python and 67 in Firefox. Chromium, which
rendered in software, took 80 to 200 ms with or without the freeze.

- A student whose two routers fail together has no standby. `router_crash` kills two of four, and its longest gap was 305 ms. The
  client cannot tell two silent routers from a stalled arena until a socket closes or a probe times out, and then needs a handshake.
  Those parts were not measured. Probing the standby when hedging starts would tell sooner, but an overloaded cluster would then
  get a reconnection from every student.
