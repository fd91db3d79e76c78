# Routing around slow nodes

> This entry describes code that was not merged. Its figures, names and fixes do not apply to any release.

## Problem

Nothing moved work off a node that was slow but alive. With a sequencer that ran 15 ms of every 50 for 8 s of
a 27 s run (a third of `slow_nodes.json` on 8 CPUs, TLS), the student p99 was 52 ms in the busy arena and 48 ms
in the classrooms. A slow simulator cost nothing, since any two replicas release a tick, but it leaves no slack.

## The signal

Compared by argument; only the last was built.

- **Tick ages** include the earlier stages, so one slow sequencer makes its whole neighborhood look slow, and one
  heavy arena its three simulators. They also vanish when the work has moved, so a node could prove its recovery
  only by delaying students again.
- **The event loop's lag histogram** is biased: a stall delays one timer however many would have fired.
- **A probe on a fixed grid** gives the chance that a tick which arrives at a random time waits. It costs 97
  wake-ups per second and node, and works in virtual time.

One stall counts as at most four of the 32 samples, because it is over before anything could move.

## The decision

The controller compares, because a node that compares itself with the map sees its peers' past, and a stall of
the whole host would make every node an outlier. For the same reason a node reports at once when its share has
risen by three samples, and not only when it reaches the threshold.

The first version failed `NothingMovesWhileAllNodesOfARoleAreSlow` in at least 8 of 40 seeds. I had expected late
reports to be the risk. The cause was the disk signal: a pause of the process lengthens the sync in progress, and
only on the node whose syncs happen to coincide with the pauses. A sync no longer counts next to a loop stall.

Members stay on a slow sequencer: a quorum does not wait for one follower, and a move copies the partition.

## Measured

The same run, with three faults (slow sequencer, slow simulator, frozen sequencer), once each:

| | Busy arena p99 / p99.9 | Classrooms | Recovery from the slow sequencer |
|---|---|---|---|
| Before | 52 / 192 ms | 48 / 110 ms | Never |
| After, with the 90 ms failure timeout | 28 / 121 ms | 20 / 50 ms | 0.2 s |

The threshold, in fault-free runs of 20 minutes side by side on 16 CPUs that were also compiling, at a load average near 50:

| Stalled share | Sequencers marked | Simulators and routers | Gateways |
|---|---|---|---|
| 0.28, before the disk fix (27 minutes, earlier) | 40 | 9 | 42 |
| 0.28 | 2 | 2 | 11 |
| 0.4 | 0 | 0 | 8 |

I kept 0.28. A needless mark costs a few handovers of one tick each, whereas 0.4 would miss a node that runs half
of the time, which adds 25 ms to its ticks.

All seven faults of `slow_nodes.json` at that size, in 71 s, with students leaving a marked router: p99 / p99.9 of 22 / 68 ms in
the busy arena and 36 / 80 ms in the classrooms. A run in which 15% of the CPU time was stolen had 72 / 103 and 69 / 95 ms.

## Routers that are merely busy

When 500 arenas joined at once, one of two routers stalled from its own handshakes and was marked. The other got 90% of the
students, saturated, and could not be marked in turn. A router is now marked only outside such a burst, and if the others have room.

The imbalance outlasted the mark because a join listed a slow router last, and a student returns only to the first of its list. So a rightful
mark during a bell did the same. A student's list now keeps its first router, and gets a standby that is not slow. The cost is one handshake with the slow
router. Clients without a standby stay there, as those that were already connected do.

A quarter of `full_arenas.json` on 8 CPUs, with data in memory, and with one of two routers slow for the first 2 s of the joins. Three alternating runs:

| | Busier router's share of the commands, 19 s after the start | Student p99, ms |
|---|---|---|
| Slow routers last | 53, 92, 52% | 20.9, 37.4, 23.9 |
| The first router kept | 53, 53, 53% | 21.6, 23.2, 23.7 |

I did not record in which of these runs the router was marked.

## Not covered

A simulator whose worker threads are slow while its event loop is prompt. Its replicas' measured cost rises, so
the moves for balance relieve it, but over seconds.
