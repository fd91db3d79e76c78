# Two paths for each student

## Problem

TCP delivers in order, so one lost packet holds back every later frame for about two round trips. At a 30 ms round trip,
the student p99 of `school_wifi.json` was 52, 106, 133 and 167 ms at no loss, 1%, 2% and 2% in bursts. A frozen router
stalled its students for 0.4 s. The prototypes had shown that a second TCP connection with alternating writes removes most
of the first effect, at twice the bytes.

## Step 1: one connection

The command session no longer owns a socket. It uses the paths of the view, and so inherits its probes and failover.

- The session's 2 s progress timeout would now also drop the view, every 2 s while an arena has no quorum. It therefore
  changes router only while the view itself is healthy.
- With that rule, none of 156 simulated runs reached the timeout: a router that cannot reach the leader also reports a
  pause. What remains is a connection that carries frames but no commands, a fault that the simulation lacked. With it, 3
  of 120 runs do.
- The client did not pass an acknowledgement's log generation to the result matcher, so after a forced recovery commands
  were reported early and without results. The matcher's own tests passed the argument themselves.

## Step 2: the standby

| Question | Chosen | Rejected, by reasoning unless stated |
|---|---|---|
| How does the second path get commands? | It joins the open epoch at the leader, without a log entry, and commands follow at once | A new epoch per switch costs a commit and a round trip, and cannot carry copies |
| When does it join? | On activation | An idle member would get a write for every acknowledgement |
| Who refuses? | Only the leader; a router forwards its refusal as a request | A router's rate limit can refuse a copy whose twin was saved. It cannot know of a twin, because the join may come later |
| A copy of a decided command | Ignored. The join lists recent saved commands; if the first path then dies with an older command unresolved, the next epoch resolves it | Storing refusals per session |
| Does an idle standby's router follow the arena? | Yes | It would start with a snapshot, which is slow and skips command results |
| How long are both used? | 4 s after a delay, 15 s once the second path overtook the first | One long period: a leader change looks like loss to every student at once |
| Which path remains? | The one that last overtook the other | Returning to the first would stall again on a slow or half-dead router |
| A full link | 250 ms of ticks that are all 50 ms late end the redundancy, with exponential backoff | Counting losses cannot tell a queue from radio loss |

The two paths never hold different log generations: whenever the view needs a snapshot, the second path is closed. That
removed all per-path generation state.

One defect of the rewrite was caught by an old test: the progress timer also ran while no connection was open, and turned
the status `full` into `connecting`.

## Results

In virtual time (`node_test --gtest_filter='*TwoPaths*'`, three seeds), the longest interval between a student's ticks or
acknowledgements, at one command per 40 ms, is 51 ms when its router is killed and 77 to 79 ms when it is frozen.
With real processes on an overloaded machine, one run's longest student tick gaps were 61 and 113 ms.

The simulation passed 2,000 new seeds (from 7,100,000) before any measurement. Of those, 1,581 delivered a copy of a
command, 1,081 promoted a standby and 259 detected a full link.

One path against two, alternately, with `tickarena-bench run WORKLOAD --tls` on 32 virtual cores. `school_wifi` was cut to
26 s and `class_period` to 18 s, including 6 and 10 s of warm-up. The host was shared: the second column is the time for which
the virtual CPUs waited for it during both workloads. Every run passed its checks. Latencies are student p99 in ms.

| Paths | CPU wait, s | `school_wifi`: 0 / 1 / 2% / bursts | Router cores | `class_period`: busy arena | Commit p99 | Router cores |
|---|---|---|---|---|---|---|
| One | 49 | 51 / 100 / 132 / 166 | 1.03 | 30 | 5.6 | 7.39 |
| Two | 56 | 52 / 64 / 68 / 160 | 1.80 | 74 | 13.5 | 7.96 |
| One | 537 | 108 / 141 / 168 / 187 | 1.24 | 559 | 107 | 5.97 |
| Two | 390 | 111 / 111 / 115 / 175 | 1.87 | 627 | 86 | 5.02 |
| One | 166 | 66 / 105 / 133 / 167 | 1.34 | 23 | 2.1 | 7.39 |
| Two | 10 | 51 / 63 / 67 / 151 | 1.59 | 36 | 5.3 | 7.93 |

## Stalls that both paths share

A stall of the sequencers or simulators looked like loss, so every student used both paths for 4 to 15 s, and an overloaded cluster
wrote 51 to 96% more frames. Waiting longer before the activation was rejected, because a frozen router needs it at once. Instead the
redundancy is undone if both paths resume within two tick periods of each other, and either the standby had 1.5 round trips to answer
or the first tick was no older than usual. No message changed.

Routers also counted a student on both paths as two viewers. Only the connection for even ticks counts now.

## The cost of both paths

With 560 students at 8 commands/s, and both paths forced on, two routers of eight loops took 1.4 cores instead of 1.0 to 1.1. Each command is read and
acknowledged twice, and the acknowledgement on the path that skipped its tick got a timer and a write of its own after 12 ms. It now waits for that path's next
write. That removed 8,000 of 98,000 TCP segments per second, and the routers took 1.34 cores instead of 1.44 (one run each, on a shared machine).

A longer wait for all acknowledgements would also save writes where frames lag. It was not chosen: a client takes a late outcome for a lost packet, and starts both paths.

## What is open

- Random loss meets its targets of 65 and 70 ms. Bursts miss 135 ms: an outage of the link hits both paths.
- `class_period`, which has no loss, costs 0.55 more router cores, and its p99 was worse in each pair of runs. The cause is not
  established. Both of its two routers now follow every arena. Delays in the warm-up's join surge may also have started
  15 s of redundancy, which would cover the whole shortened window; a busy router then gets more work. The next
  step is to count activations in a full-length run, and to let a busy router decline them.
