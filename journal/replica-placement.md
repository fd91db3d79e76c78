# Placing and moving replicas

## Problem

Ten hot arenas among 2,000 wake within seconds. Their cost is unknown until they have ticked, the loads in
the map are up to a second old, and every sequencer places at once. So the first placement cannot keep hot
arenas apart, and replicas have to move. The old load figure, process CPU time over 250 ms, also included
rebuilds: a move would have made its own target look busy.

## Who decides

Compared by argument; only the last was built.

- **The controller** sees everything, but needs every arena's cost and nodes in every report, and balance
  would stop with it.
- **Sequencers take turns.** No two act on the same stale map, but with 30 sequencers and 2 s of feedback
  delay a hot arena waits a minute for its turn.
- **Each arena decides alone, at random.** It draws one target and moves with a probability proportional to
  the relative difference in load. The expected flow into an empty simulator is then a fixed share of the mean
  load, whatever the number of sequencers, and no code scans all arenas.

Against oscillation the source counts with the lower of its last and its mean load, and the target with the
higher. A plain moving average would have added 2 s to the feedback delay.

In a simulation with scripted simulators (one partition, ten one-core simulators, 400 arenas at 20 us per tick of
which ten prove to take 2 ms, all woken at once):

| Time | Moves | Hot replicas per simulator | Highest utilization |
|---|---|---|---|
| 2 s | 0 | 1 to 4 | 0.66 |
| 10 s | 34 | 2 to 4 | 0.65 |
| 20 s | 36 | 3 | 0.58 |
| 120 s | 36 | 3 | 0.58 |

The mean is 0.54. About five moves would have sufficed; the others are light replicas that filled the simulator
with one hot replica before further hot ones arrived. The costs had no noise, so this does not test the margin.

## The learner

Counting four replicas during a move is the smallest change, since routers and the verifier take any matching
pair. But two of four is no majority: two pairs could release different frames. The successor is therefore a
learner until one record swaps it in. Routers subscribe to it only then, so the swap waits until both other
replicas are current.

## An unreproducible hash

When two replicas agree on a wrong hash, every rebuild fails at that tick, and each failure counted toward
quarantine of a healthy simulator. Failures on one simulator prove nothing, since it may be the faulty one, and
suspension is permanent. So it takes the same tick on two simulators.

My first rule treated every divergence at or below the verifier's tick as such a failure. That tick is ahead of
the log, so a faulty simulator that corrupts its first live tick was never blamed: 7 fences in 10 s instead of 3
in `FaultySimulatorIsQuarantinedUnlessTheArenaWouldStop`. The boundary is the logged tick, and a failure is
blamed once the next one has another tick.

## Leadership

Draining and "reaches too few simulators" are one mechanism, a penalty in each log heartbeat. Reordering the
desired voters through the controller would fail when the cut-off node leads the controller too. Resigning alone
is not enough either, because the preferred member gets the leadership back after 3 s.

## Partition costs

A margin of 15% of the target's cost against noise left idle clusters at 11 to 13 members per node. The margin is
now half of the moved partition's measured cost, which is zero when idle.

## Command latency in a full rolling restart

Single restarts kept every tick gap under 90 ms. Restarting all eleven nodes of a cluster in turn gave a maximum
command-to-view latency of 314 ms, of which 304 ms was before the commit. That run gave the generators one gateway
URL, so all sessions moved twice, but I did not isolate which step caused it.

Later runs recorded every command with `--history` and matched the slow ones to the steps. Each row is one run, at a
load average of 80 to 110. The two middle columns are the maxima over half of the classrooms, in ms:

| Version | Sequencer handovers | Gateway handovers | All students: p99, p99.9, maximum |
|---|---|---|---|
| Before | 120 | 133 | 35, 67, 134 |
| Gateway batches every 5 ms instead of 250 ms; no signature check for a reopen; no delay before the first repeated open | 114 | 106 | 40, 57, 122 |
| Also: a gateway with over 200 sessions no longer lists itself first | 64 | 98 | 30, 47, 109 |

The suspect, the client's reconnect delay, was a small part, and elections took 1 to 3 ms. The cause was the one URL:
each join listed its own gateway first, so one event loop relayed 23,000 commands/s, against the 14,000 that the
benchmark plans for, and had no time left for a burst of reopens. The three changes of the second row were not measured
separately, and 314 ms did not recur. In the last run the slowest commands were sent only once, while one gateway was
draining into the other. Spectators' maximum was 136, 261 and 234 ms in these runs, and is not explained; the first run's
load ended before the last three simulators restarted.

A first attempt to wipe a sequencer under `school_day.json` on such a cluster was useless for latency: it was
saturated before the fault (join p50 19 s). The sequencer, with 242 MB of data, was redundant again after 9 s.
A second attempt, `school_day.json` with a `wipe_disk` fault on the benchmark's own cluster, had no violation or
refusal. The machine was saturated by other work (generator timers 262 ms late at p99), and student p99 was 205 ms
outside the fault and 255 ms during it, so it does not show whether backfill holds the latency target.
