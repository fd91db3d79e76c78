# Control loops on noisy hosts

## Problem

[At full size](time-at-full-size.md) every host loses CPU time, unevenly and in bursts. Five minutes had 83 evictions and 109 partition moves. At half that size, on 56 hosts,
they had 63 evictions, 80 moves and 156 leader changes. Two of eight simulators were nearly empty, and the others had 400 learners for 3,000 replicas.
The commit's p99 was 6 to 9 ms under leaders on quiet hosts, and 20 to 34 ms under those that lost 0.7 to 1.2 of 4 cores.

[Eviction](slow-nodes.md) was built for one slow node among healthy ones. It acted on 330 ms of samples and forgot after 5 s.

## Design

| Loop | Mistake | Now |
|---|---|---|
| Eviction | Most symptoms were bursts, which ended before the work had moved | After two bursts of a role in 10 minutes, stalls must last 2 s. A quiet cluster still reacts in 40 ms |
| Its limit | A further outlier released a node after 2 s, which bypassed the backoff | Removed |
| Simulators | An emptied one has no symptoms, so it returned, was refilled and stalled again | None is emptied. An arena keeps at most one replica on noisy simulators, which the other two mask |
| Leaders | They returned with the end of an eviction, and stayed on a node just below the threshold | The successor becomes the desired leader, and noisy sequencers lead nothing |
| Partition costs | One sample of 250 ms, and a margin that scaled with the moved partition | A minute's mean, and a margin of a quarter of the source's measured cost |
| Replica balance | Seconds of inflated costs moved replicas, 32 per sequencer to one target | The gain must also hold over a minute and after pending placements; two learners per sequencer and target |

The controller derives "noisy" from the existing health reports. The mark lasts 10 minutes, and at its limit of a third it passes only to a node with three times the stalls, because
a real host's stolen time changes severalfold from one half minute to the next. The mark is in the map, so it outlasts the controller's leader.

It does not replace the eviction of sequencers. That acts within a second through the log's heartbeats, also while other sequencers are down, when the planner moves nothing.

Leading four partitions took about 0.13 of a sequencer's main loop at half size, and following 0.22. So a noisy node's peers take at most about twice the mean, and none above 0.45.
If one reaches the admission limit, all marks end for 10 minutes.

Routers keep their eviction, with the rule for bursts: their students do not return, so they have no loop. Balancing of spectators counts viewers, which stalls do not change.

## Measurements

The deterministic simulation ran 25 sequencers with five members, 15 simulators and 50 arenas. Each three consecutive nodes shared a stall share between 0.4% and 15%, with
stalls of 20 ms on average, and bursts of 0.5 s about every 7 s. The table has minutes 3 to 5 of seeds 1, 2 and 3. The new code also had the spread members that are described below.

| Per minute | Before | After |
|---|---|---|
| Evictions | 25, 5, 11 | 0, 0, 0 |
| Replica moves | 310, 10, 9 | 0.7, 0.3, 0.7 |
| Leader changes | 44, 57, 124 | 21, 7, 22 |
| Of those, the controller's moves | None; these partitions have few commands | 3.7, 0, 4 |
| Share of the time in which a student's view was over 34 ms old | 0.32%, 0.36%, 0.71% | 0.32%, 0.16%, 0.37% |

The controller's moves came from nodes near the threshold that were marked late. The other leader changes followed silences of over 80 ms: an election, and the return 3 s later.

Each mark by itself, with 9 sequencers, 9 simulators, 18 arenas and independent stalls. The figures are that share of old views in minutes 2 and 3 of the three seeds:

| Marks | Old views | Leader changes in minute 3 |
|---|---|---|
| None | 0.58%, 0.75%, 0.49% | 7, 0, 11 |
| Simulators | 0.61%, 0.53%, 0.52% | 7, 3, 15 |
| Sequencers | 0.27%, 0.34%, 0.13% | 0, 0, 5 |
| Both | 0.27%, 0.33%, 0.15% | 0, 0, 7 |

So quiet leaders halve it. Marking simulators gains nothing here; it stays because it separates two slow ones, which eviction used to do. Virtual time has no CPU cost, so it does not show what
the saved rebuilds gain. Scaling a simulator's cores by its stolen time was not built: its replicas' costs are elapsed time already.

An independent test then found that two slow simulators of four or five were never separated (tick age p50 21 ms against 1): a third, rounded down, allowed one mark, and a move needs two.
Before cluster version 6 there were neither marks nor evictions. The limit for simulators now rounds up, and they are evicted for stalls until the upgrade is finalized
(`NoisySimulators.TwoSlowOnesShareNoArenaInASmallOrUnfinalizedCluster`).

With real processes on four shared cores, a case with stalling sequencers and routers had 24 partition moves per minute before and 4 after, one run each. `noisy_hosts` made its last move 23 s
after its first. That host was too busy to compare latencies. Where a role shares its cores, stalls count a quarter toward the mark, so that a busy host moves no leaders.

Rebuilds after a loss are paced as before: slower ones would leave arenas longer with two replicas, which mask no stall.

## `noisy_hosts` on 32 cores

Three alternating runs of each commit, without a violation.

| | 6469f8f2 | e6eec04f |
|---|---|---|
| Cores lost to the host | 0.2, 0.9, 0 | 3.7, 0, 0 |
| Student p99, ms | 62, 62, 59 | 62, 54, 53 |
| Student p99.9, ms | 104, 112, 98 | 108, 93, 92 |
| Ticks/s of the slowest arena | 58.5, 58.5, 58.7 | 58.5, 58.0, 58.4 |
| Server cores | 3.8, 4.6, 3.5 | 5.9, 4.0, 4.2 |

Without stolen time, the p99 is 5 ms lower and the servers use 0.5 to 0.7 cores more, against a single such run of 6469f8f2. The commits differ in more than the control loops.

## Rejected: members with distant ids

At full size, one quiet leader waited for two noisy followers with the next ids, which suggested shared physical machines. A stride through the ids (8c766d19) keeps the number of member sets, and so of links.
But on the 56 hosts, the stolen time of consecutive hosts was uncorrelated (r = -0.07 for 13 sequencers, -0.24 for 35 edges). A stride also spreads the controller's hosts over most partitions of a small
cluster, so that their loss stops more than the controller; four tests rely on partitions without them.
