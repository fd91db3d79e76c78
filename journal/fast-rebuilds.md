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
