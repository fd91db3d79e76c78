# Where to cut between cores and I/O

## Problem

The design asks for cores without I/O so that a seeded simulation can run the production code. The
open question was the height of the cut. Whatever lies below it is never simulated.

## Options

1. **Typed messages and effects**, as in etcd's `Ready`: each core returns what to send and write.
   The simulation then fakes links, WebSocket sessions and the WAL. It is the cheapest to run, but
   link replacement, partial writes, slow viewers and torn WAL blocks, which the public bug reports
   are about, all lie below the cut. Each role would also need its own runtime glue.
2. **Byte streams, files and task queues** behind one interface (`Environment`). Peer links, HTTP,
   WebSocket framing, token checks and the WAL format all run in simulation. The runtime is the same
   for every role.

Only option 2 was built; option 1 was rejected on the argument above. Raft keeps a pure core of its
own inside it.

## Cost

The worry was speed: real serialization, HMAC and WebSocket masking in every simulated step. Measured
on one core of the development machine, a seed of 10 to 16 nodes, up to 6 clients and about 15
simulated seconds took 0.2 core-seconds (3,000 seeds, 620 core-seconds). 100,000 seeds are therefore
about 6 core-hours, which is affordable, and no cheaper second simulation was needed.

File access is plain blocking code inside a task, so a task is atomic in simulated time and a crash
could never fall between a write and its sync. The simulated machine closes that gap: when a process
dies, the disk task in progress runs with a random budget of 0 to 5 modifications, and a power loss
then keeps a random subset of unsynced 512-byte sectors and a prefix of unsynced directory
operations.

## What the first runs showed

The first 100 seeds all passed, which said nothing until the checkers had been seen to fire. Planted
bugs are compiled from a substituted copy of one source file and linked ahead of the original, so
the production code has no switches for them. First seed that caught each:

| Bug | Checker | Seed |
|---|---|---|
| WAL write without sync | saved | 31 |
| Recovery skipped | saved | 78 |
| Router releases one replica's frame | identical | 2 |
| Router skips a tick | order | 1 |
| Sequencer forgets a session's outcomes | saved (logged twice) | 15 |
| Client refuses a pending command | outcome | 8 |
| Client reports staleness 40 ms later | stale | 6 |

Wrong guesses on the way:

- At first the log was checked only if the healed cluster made progress. A bug that loses data often
  also stops progress, so the report would have named the symptom and not the lost command. All
  checkers now always run.
- A run that spun for nine minutes looked like a livelock in the client. It was the planted
  staleness bug itself: it changed one of two uses of a constant, so a timer stayed in the past. The
  bug now changes the constant, and a run ends after 120 s of real time.
- Seed 126 logged a wrong hash as verified. The product was right: the fault hook had only 16
  distinct displacements, and two replicas of a paused arena drew the same one. Two identical
  corruptions outvote the third replica by design. That is now a stated assumption, and the hook draws
  from a wide range. That was not enough: in seed 900 two replicas had the same sleeping body displaced
  by different amounts, a rover passed through the vacated spot in both, and the hashes agreed because
  a sleeper is hashed only when the scrub reaches it. It is again a faulty majority. A run now corrupts
  an arena's sleepers on one simulator only; other corruptions still overlap freely.
- With frames of about 40 bytes, no viewer ever filled its 64 KiB socket buffer, and no fault
  outlasted the 5 s timeouts. The count of runs per rare branch showed it. Runs now draw the buffer
  size from 512 bytes up, and one run in eight is four times as long.

Real bugs in the first 3,000 seeds: a student at exactly 30 commands per second was rate limited
after an outage (seed 2200), and a router believed a deposed leader's "overloaded" for ever (seed
1430).

## Second check of the changes to the replica faults

A model that wrote neither change checked both.

**"Seed the displacement of an injected fault with 32 bits": correct, and stricter than before.**
With 16 displacements, two of three replicas could hold the same wrong state. That is a faulty
majority, and the promises cover a minority. The old hook also mixed a random value into the hash
for every awake body, so that case passed even if the engine's hash ignored the body. Now the
engine's hash has to detect it. Seed 126 was not run again.

**"Corrupt an arena's sleeping bodies on one simulator only": the old test was wrong, and the new one
was weaker than the promises allow.** Seed 900 at 31d1434 reproduces: replicas 2 and 3 are corrupted
50 ms apart, they outvote replica 1 at tick 332, and every rebuild then stops there. Two of three
replicas are faulty at once, which no vote can survive. But the replacement fixed one simulator for
the whole run. That dropped schedules that are promised: corrupt one replica, let it be fenced and
rebuilt, then corrupt another. The fault may now move once the first simulator hosts a new replica
of the arena. A restart alone does not release it, because the old replica's frames still count.
Of seeds 1 to 600, 78 corrupt a sleeper, and 7 of those do so on two or three simulators of one
arena. Seeds 1 to 1,500 pass.

Seed 900 also shows a weakness that remains: two different corruptions had the same effect, and the
arena stopped for good. Hashing each sleeper that a moving body's broad phase finds would tell them
apart. It changes the engine's hashes, so it needs a new engine version. Not tried.

## What the simulation did not see

Reading the code found four bugs. Each has a test that failed before its fix.

| Bug | Why no seed found it |
|---|---|
| Pipelined HTTP requests were read faster than they were answered, into an unbounded buffer that was copied once per request | Handling a request takes no simulated time, so no backlog forms |
| Pings, pongs and empty fragments bypassed every rate limit | Simulated clients are well behaved |
| One student's repeated opens used all 256 history reads of a partition, so other reads were refused | The same |
| After one transient read error, a member never read that blob again until it restarted | The simulated disk has no read errors in whole-system runs |

## Sweeps

| Commit | Seeds | Result |
|---|---|---|
| 6048280 | 100,000 to 159,999 | One failure. Seed 143078: while an arena was stalled, each resend of a command was charged to the rate limit again. |
| 90c89f6 | 1,000,000 to 1,103,999 | No failure in 53.1 million acknowledged commands and 232 million frames; 106 rare branches reached. Two minutes on 320 cores. |

Rarest branches in the second sweep: periodic snapshots for a slow viewer and a simulator's fetch retry
(1 run each), a lagging replica (3), a slow viewer's resync (50). Suspension, forced recovery and
session eviction are not reached; scenario tests cover them. The sweep has no experiments or sensors.
