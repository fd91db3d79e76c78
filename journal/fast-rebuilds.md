# Rebuilds that a class waits for

## Problem

A tick of `chains` with 400 bodies took 7 ms, and stored checkpoints were 300 to 900 ticks apart. So a rebuild replayed up to 6 s of computation, at niceness 10.

I attribute the refusals of `overlapping_faults` to this too. Its sequencers lead again 0.2 s after the restart that restores the quorum, but the match then has one lost
and one corrupted replica, and waits for a fresh replay to break the tie. That took 1.3 s at an eighth of the size. The workload's fault periods are unchanged.

## Options

| Option | Verdict |
|---|---|
| Store a checkpoint per 0.5 s of computation, and replace it with the next | Not built. It needs a log rule, writes to three disks, and races with backups |
| Keep such checkpoints in the leader's memory | Chosen, per 0.3 s and for hot arenas only. Two replicas agree on each, as on a stored one. A new leader starts without them |
| The same for all arenas | Not built: two checkpoints of 100 KB for each of 2,000 arenas |
| A shorter minimum between stored checkpoints | 5 instead of 10 s, for restores and new leaders. It doubles the kept checkpoints of arenas above 3.3 ms per tick |
| Replay in the heavy queue while the arena has no new tick | Chosen. Running classes wait for at most one job of 4 ms or one tick |

## Result

A `field` of 1,500 bodies with 45 students, `chains` of 400 with 20, and ten small arenas on two shared cores; all simulators restart twice. One run each, and the
changes were not measured separately. Before, the longest gap was 37 s, because `chains` had not resumed by the second restart. After, the gaps were 2.0 and 3.3 s.
The small arenas had 189 instead of 39 commands refused; they share the one heavy thread with those replays.

A similar run with engine version 4 had gaps of 1.8 and 2.6 s, and 130 refusals in the small arenas, at a load average of several hundred. That is too noisy to
judge a change. The untried one is to replay the arena with the least remaining work first, instead of giving each 4 ms in turn.

On 32 idle cores, `overlapping_faults` passed in one run.

## A checkpoint for each new replica

Half of `full_scale` on 56 hosts lost a sequencer and a simulator together. On edge hosts without stolen CPU time, the slowest sampled command took 202 ms, and the
p99 was back at its 50 ms a quarter of a second later. But the median then rose from 23 to 30 ms, and fell back only 5 s after the kill. The report's `recovery_s` of 9.8 says little
there: on noisy hosts, unrelated commands of over 100 ms continue the series of outages.

I first suspected new links and extra round trips. In the simulation, with 25 sequencers, 15 simulators, links on demand and 100 arenas, they explain nothing:

| Round trip | Fault | Longest tick gap |
|---|---|---|
| 3 ms | Both killed | 37 ms |
| 3 ms | Both frozen | 107 ms |
| 25 ms | Both killed | 129 ms; 204 ms with three members and 45 simulators |

Routers and simulators already link to every member of their partitions. A new leader's replicas fetch the ticks that the old one had not sent, which costs one
round trip of about five. Pushing them with the assignment would save 3 ms, and was not built.

What grows with the arenas is the replay. Stored checkpoints are about a second of computation apart, so a new replica replays half a second on average. The 400 replicas of a
full-size simulator then cost 200 CPU seconds, by calculation, and each move for balance costs the same half second.

| Option | Verdict |
|---|---|
| Delay the replica change until a checkpoint exists | Not built. A planned change would go stale, and fences would wait |
| Start a round when a simulator disconnects | Not built. It does nothing for moves |
| The new replica asks for the newest state, and the leader starts a round for it | Chosen. The leader answers with an error meanwhile, which the simulator already retries, so it keeps no request |

The leader serves a state only once the log has verified its tick. So no later leader can need a hash that the replica has skipped. Releases before 0.5.0 lack that
bound, which is why the request needs cluster version 6. Nobody waits for a round while the arena is held, or for more than 120 ticks.

A replay is also a third opinion on two replicas that agree. It is kept wherever there is a doubt: after a fence or a tie, and for suspect ticks. It is lost for the
ticks that two replicas ran alone while the third was down.

With 41 arenas that had run for 30 s, a restarted simulator's rebuilds took 2.5 and 2.5 s of all simulators' background threads before, and 0.5 and 0.3 s after
(alternating runs). The former grows with the time since the stored checkpoint, to 180 s. The machine was too busy to compare latencies.

The same half-size run with this change had no replica that kept catching up, but ran on slower and noisier hosts, so the two do not compare. It showed one thing that the first had not:
from 0.5 to 1.2 s after the kill, the third of the arenas that had lost a replica had a median of about 100 ms. Their neighboring simulator, which made most of the checkpoints
and got 75 replicas, published 16% of its ticks over 60 ms late in those 17 s, against 1% before. I did not isolate the cause. Each sequencer spaces its own repairs, so all of a
simulator's rounds begin within half a second; spacing them further is the untried remedy.
