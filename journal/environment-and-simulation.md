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
