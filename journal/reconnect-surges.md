# Reconnect surges

## Problem

In `router_crash.json` the students who kept their router had a p99 of 43 ms instead of 33. With
`--tls` the run once took 25 s to recover. All runs below are on a 32-core virtual machine on which
others were compiling. A write then cost 12 to 20 us instead of 10, and the commit p99 alone was 5 to
9 ms, so compare rows, not targets.

## What was wrong

| Finding | Change |
|---|---|
| A loop alternated 20 writes with 8 accepts or one handshake, also while students waited. 250 students took a dozen rounds. | A student's live write costs a twentieth of a slice, so a tick's students are written in one go. Accepts are limited by the iteration's length. |
| The benchmark divided the routers' 8 cores among four routers and then killed two, leaving 4 loops for 25,500 viewers. No policy can recover that. | The surviving routers get the 8 cores. This changes the benchmark, not the product. |
| A handshake took 0.4 ms of the loop. A gateway has one loop, so 1,800 TLS joins per second stopped its commands. | Handshakes run on threads. |
| A FIFO backlog grows until its delay equals the clients' timeout. Then every handshake is with a client that is about to leave, and none succeeds. | An accepted client that has left, or has waited 1.8 s (`TCP_INFO`), is closed before any cryptography. Spectators wait 4 s. |
| Spectators returned from 0 ms on, and a refused connection cost a student 50 to 200 ms of backoff. | Spectators start at 100 ms. The first pass over the URLs has no backoff. |
| A client that had discarded its view could get a shared snapshot older than its last tick, and then reconnected. | It sends its tick with a hash that cannot match. |

A shortened `router_crash`, one run each:

| Version | Recovery | Other students' p99 |
|---|---|---|
| Before | 9.0 s | 63 ms |
| Students uninterrupted, and refusals, still on 4 loops | 17 s: the routers refused what they could not carry | 33 ms |
| 8 surviving loops | 3.4 s | 27 ms |

## Where handshakes run

Two routers share 4 cores; the one with 3,200 of 6,150 TLS viewers is killed. Each cell lists its runs.

| Handshakes | Recovery, s | Other students' p99, ms | Loop lag p99, ms |
|---|---|---|---|
| On the loop (the old version) | 4.6 | 27.3 | not measured |
| Threads at nice 0 | 1.6, 3.2 | 27.3, 27.2 | 2.7, 3.6 |
| Threads at nice 10 | 1.7, 1.5 | 24.2, 37.0 | 3.4, 3.3 |
| Threads at nice 10 that yield after each step (kept) | 2.8, 1.5 | 26.1, 24.3 | 2.6, 2.6 |

The differences among the last three are within the noise. I kept the one that bounds a loop's wait
at one handshake. `SCHED_IDLE` would preempt at once, but gets 0.3% of a busy core, so a noisy
neighbor would stop all handshakes. Low priority has a catch: a loop writes whenever it can and would
starve the handshakes. So a handshake backlog makes the pacer use its longest cycle.

Wrong guess: that the gateway was slow when 2,500 TLS joins per second still collapsed. Its handshake
threads were idle and its 512 handshake slots were full, waiting for the generators, whose own
handshake threads ran at nice 19. Only accepted client streams now use the low priority. A connection
costs about 1.55 ms of handshake threads in all, two thirds of it in the client, and a join needs two
connections. So the generators bound the TLS runs on one machine.

## Misses

| Run | Recovery, s | Other students' p99, ms | Generator timer lateness p99, ms |
|---|---|---|---|
| `router_crash` with snapshots, four runs | 8.9, 9.5, 19.4, 19.1 | 27 to 31 | 34 to 121 |
| `router_crash --tls` with a 25 s ramp | 15.4 | 31 | 107 |
| 18,400 viewers left to one router of 4 loops: snapshots, TLS | 22.8, 23.1 | 28, 46 | 13, 68 |

In a snapshot run the spectators' generators waited for a CPU 25 to 55% of the time, and every gap of
150 ms extends the recovery. So the first two rows say little about the router. The last row is beyond
its capacity on that machine.

On the same busy machine a shortened `hot_arena --router-cores 4` gave the routers only 3.4 cores. The
version before this work had a student p99 of 50 ms and a spectator p99 of 1,929 ms (one run); the
present one had 25 to 26 ms and 216 to 515 ms (two runs), and some spectators joined seconds late.

## Not built

- **Session tickets shared by routers.** A resumed TLS 1.3 handshake still does the key exchange: 372
  against 395 us in an earlier measurement of a bare OpenSSL server. Browsers file tickets by host and
  port, so only our own generator would have gained.
- **Kept-alive joins in the generator** would halve its handshakes, but real viewers share no
  connection.
- **A port for students** is the only way to tell them apart before the handshake. It costs every
  deployment a second address. Displaced students are ahead by timing instead; one who joins in the
  middle of a TLS surge waits like anyone else.

## Students' networks go first

The kernel's backlog cannot be reordered, so a `Listener` empties it into two queues, up to seven eighths of the open file limit. Addresses that have had a
student get three turns in four, and handshake threads of normal priority. A router learns an address from a student's `Subscribe`, or earlier from the
gateway that answered the join. Gateways have no links to routers, so that message passes through the arena's leader.

3,000 TLS spectators joined within 0.5 s, and 25 students within the next second, from the address of a running class. Four cores, shared with other work; alternating runs:

| | Students' join p50, ms | Slowest, ms |
|---|---|---|
| In order of arrival | 2,654, 2,662, 2,744 | 2,945, 3,029, 3,092 |
| Students' networks first | 22, 49, 61 | 279, 284, 345 |

The spectators' generator was starved in all six runs, so their join times say nothing. Round robin over addresses would also pass the regression test,
but only because its spectators share one address, which real ones do not.

## Why a TLS crash takes longer

An eighth of `router_crash --tls` on four cores had 2,110 viewers live again in 2.05 s, and the cores were saturated meanwhile. Handshakes took 2 CPU seconds,
two thirds of them in the generator. In isolation, a server's side takes 0.30 to 0.43 ms and a client's 0.59 to 0.96 ms, of which 0.50 to 0.83 are the step that
decodes and verifies the certificate. The higher figures are with four threads. So on one machine the clients' share of the CPUs probably bounds the recovery.
Three more runs took 1.5, 1.6 and, with the generator's timers 44 ms late, 2.7 s. The full workload was not profiled.

## The full workload, profiled

`router_crash --tls` displaces about 13,400 viewers. On 32 otherwise idle virtual CPUs, these were the cores in use before the kill and at the surge's peak:

| Threads | Before | Peak | Per returning viewer | Its public-key operations alone |
|---|---|---|---|---|
| Routers' handshakes | 0 | 4.5 | 0.5 ms | 0.14 ms |
| Generators' handshakes | 0 | 7 | 0.85 ms | 0.2 ms |
| Viewer loops | 5.6 | 6.7 of 8 | About 0.25 ms | |
| Others | 10 | 10 | | |

The machine is then saturated, and 7,000 viewers return per second, from 0.25 s on. That gives 2.2 s; the public-key operations alone would take 0.4 s.
The rest of a handshake is spread thinly over OpenSSL 3.0's algorithm lookups, key schedule and certificate decoder. One run each, after [the fix of the refusals](bugs/routers/bug-refusals-prolong-surge.md), where the
recovery was 2.5 s and the other students' p99 37 ms:

| Tried, and not kept | Result |
|---|---|
| A library context with only five key types, for clients | 0.55 instead of 0.68 ms in isolation. It needs a provider of our own, and helps mostly the generator |
| `SSL_MODE_NO_AUTO_CHAIN` | 0.35 instead of 0.37 ms in isolation |
| Spectators' generators under `SCHED_IDLE`: all threads; handshakes only | 2.5 s and 42 ms; 2.4 s and 42 ms |
| The latter, and the routers' handshakes too | 2.1 s and 39 ms |
| Routers' handshakes at nice 10 throughout; the same with idle generator handshakes | 1.8 s and 49 ms; 2.7 s and 44 ms |

Those differences are within the noise. In every run most commands of over 33 ms came in the first 0.75 s, whatever the priorities. That period has the students who change to their standby,
whom the report counts among the others, and had the [stall of the descriptor table](bugs/routers/bug-descriptor-table-stall.md).

## Overload

A loop refuses spectators once every write for seven ticks had waited seven ticks. Using the minimum
over a window, as CoDel does, ignores a single stall. Seven leaves a margin below the 230 ms at which
views turn stale and clients start to probe and move, which adds load. In the simulated test, 2,500
spectators arrive at a loop that makes 165 writes per tick; it admits 1,600, and they lag by at most
10 ticks.

That was not enough on real sockets. A refusal costs nearly as much as an admission, and the two took
up to half of the loop. Its spectators turned stale, probed, and each answer was one more write.
`router_overload.json --router-cores 2`, for the class that was already running:

| Version | Student p99, ms | Spectator p50 / p99, ms | Resyncs |
|---|---|---|---|
| Refusals only | 62, 285* | 242 / 14,900, 322 / miss | 1,045, 1,416 |
| One accept per ms while behind; probe answers leave with the frames | 24, 23, 22 | 71 / 276, 73 / miss, 63 / 215 | 0, 30, 0 |
| Two accepts per ms, old backlog closed, no balancing in a surge | 22, 22, 41* | 69 / 194, 82 / 284, 100 / 391 | 0, 0, 0 |

In the runs marked * the routers got only 1.5 of their 2 cores. I did not measure the changes of a
row apart. The second row had a flaw that the latencies do not show: the backlog filled with clients
that had timed out, and for 4 s no connection reached `Subscribe`. A fixed retry time of 3 s was wrong
too: a short overload in a TLS surge then took 6.5 s to recover. With a time that grows from 0.25 s it
took 1.8 and 3.3 s. Admitted spectators still overshoot the 117 ms for a second or two; I have not
found why.

## Moving viewers

Routers decide, because only they hold a connection to the viewer. Each derives the same even shares
from the cluster map, so there is no coordinator. Opening the new connection before closing the old
one would hide even the pause, but needs two sockets per session in every SDK. Instead the client keeps
the age bound of its last tick, which remains true, and so stays `live` through a quick move.

The map lists a crashed router for a while, with fewer viewers than the survivors, which made it the
best target. Targets must now also have a peer link.

In one run of `router_crash_snapshot.json`, the routers had 0, 0, 12,596 and 12,787 viewers when two of
them restarted, and between 5,561 and 5,934 each 6 s later.

## `failover` and `router_crash --tls` on 32 cores

Three alternating runs of each commit, without a violation. A gap is a student's longest wait between two ticks.

| | 6469f8f2 | e6eec04f |
|---|---|---|
| `failover`: cores lost to the host | 0.5, 2.3, 0 | 9.3, 3.6, 0 |
| Gap for a killed sequencer, ms | 30, 30, 26 | 111, 103, 28 |
| Gap for a frozen sequencer, ms | 104, 98, 104 | 150, 105, 99 |
| Gap for a killed simulator, ms | 39, 61, 37 | 90, 44, 24 |
| Gap for a diverged simulator, ms | 25, 25, 23 | 110, 47, 23 |
| `router_crash`: cores lost to the host | 1.1, 3.6, 0.1 | 4.1, 0.2, 0.3 |
| Displaced viewers | 14,541, 14,920, 13,044 | 16,846, 14,255, 13,530 |
| Recovery, s | 2.0, 21.4, 2.7 | 7.9, 2.7, 2.4 |
| Other students' p99, ms | 43, 70, 52 | 116, 41, 38 |

Only the third `failover` runs are comparable. The longer gaps of e6eec04f coincide with more stolen time, which does not exclude a regression under such load.
With about four cores lost, a router crash recovered in 7.9 s instead of 21.4 s, one run each.

## Public failure reports

| Report | Failure | Test |
|---|---|---|
| nats-io/nats-server#2679 | A suspended subscriber blocks the publisher | `SlowViewer.ViewerThatNeverReadsDelaysNobodyAndIsClosed` |
| nats-io/nats-server#5394 | A slow consumer takes throughput from others | `FanOutLoadWithLargeFrames.StalledViewersTakeNoneOfTheCapacity` |
| uNetworking/uWebSockets.js#499 | Messages are dropped under backpressure | `SlowViewer.ShortStallIsStaleAndThenDeliversEveryTick` |
| centrifugal/centrifugo#165 | A client cannot detect an incomplete recovery | `Resume.FromBeforeTheRingOrFromAnotherViewGetsAnExplicitSnapshot` |
| centrifugal/centrifuge-go#150 | Recovered messages arrive twice | `Resume.ContinuesWithTheNextTickAfterFiveSeconds`, `ViewSessionTest.NeverDeliversAGapARepeatOrAnOlderSnapshot` |
| socketio/socket.io#5538 | Recovery fails before the first event | `Resume.WorksFromTickZero` |
| coder/coder#24096 | Synchronized reconnects amplify an outage | `Reconnect.StudentsReturnFirstAndSpectatorsAreSpreadOverASecond`, `Tls.ClientThatWaitedTooLongInTheBacklogIsClosedWithoutAHandshake` |
| mattermost/mattermost-webapp#10960 | Mass reconnects cause CPU spikes | `Admission.SurgeOfJoinersCostsTheSimulatorsOneSnapshot`, `FanOutLoad.SurgeUsesOnlyWhatLiveViewersLeaveAndAdmitsStudentsFirst` |
