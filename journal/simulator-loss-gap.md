# The tick gap when a simulator dies

## Problem

Losing one of three replicas should add no gap (target: under 40 ms). `failover.json` on an idle
32-core machine gave 30, 69, 50 and 46 ms. In simulation the gap is zero, so the protocol was not the
cause.

## Wrong guesses

- **The rebuild burst on the leaders.** Spacing the 201 rebuilds 8 ms apart, together with spectator
  pacing, gave 59, 43 and 41 ms against 36, 37 and 41 ms before (alternating runs). Acknowledgement
  latency never exceeded 24 ms in a run with a 57 ms gap, so the leaders were not stalling. The
  spacing stays, because it bounds the load of a rebuild, but it has no measured gain.
- **Small machines would show it faster.** On six 8-core machines at 5 to 6 cores of load, every
  window had gaps of 28 to 227 ms, with or without a kill. At 2 to 4 cores of load the kill and
  restart gave 20 to 37 ms, against 18 to 30 ms for a divergence.

## Two causes

Splitting the time after each kill into windows showed students at 22 ms or less during the kill
itself, spectators at 32 to 40 ms in most windows, and one stall of 57 ms for everyone, after a restart.

1. **With two replicas, any stall of either one is visible,** and three hide it. Temporary timers in
   the event loop caught a surviving simulator blocked for 29 ms with 0.3 ms of CPU time, and in the
   next run 8 to 21 ms inside `condition_variable::notify_one`. As far as I know, glibc 2.36's signal
   can wait for a worker that was woken earlier and has not run yet; the host also stole 55 CPU-seconds
   in that run, so the attribution is not certain. The task pool now posts a semaphore, which never
   waits. Students' longest gap, three alternating runs: 29, 33, 29 ms before; 28, 23, 31 ms after.
   That is within the noise, and the rare long stall appeared in none of the six.
2. **The router paced spectators on a machine with spare CPU.** Three late wake-ups were enough to
   stretch their cycle beyond a tick, and its cap counted all viewers, though most of them were
   students. Spectators had gaps of 42, 50 and 42 ms. With the cap counting spectators only, all viewers
   had 48, 32 and 33 ms, on a machine that was also compiling (the first run had a commit p99 of 8.5 ms).
   `hot_arena.json --router-cores 4` kept its latencies: student p99 23.5 ms, spectator p99 97 ms.
