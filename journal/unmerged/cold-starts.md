# Starting many arenas at once

> This entry describes code that was not merged. Its figures, names and fixes do not apply to any release.

All runs are at about a quarter of the full size, on 8 reserved cores of a shared virtual machine, with
the nodes' files in memory.

## Light arenas behind heavy ones

Fetches went in order of arrival, and none started while 32 background jobs waited. Those jobs took turns
of 20 ms, so all replays ended late, and a light arena's scene was not even requested until then.

Fetches and jobs now share one deadline: the assignment's time plus the geometric mean of the remaining
work and 100 s. A slack proportional to the work cannot serve both ends: a small scene must pass seconds of
large loads, which needs a factor of hundreds, and a replay of 1 s must end before the leader's timeout of
20 s. Only jobs with an earlier deadline hold a fetch back. The work is estimated before the fetch, from
sizes that the log now records.

An arena needs two replicas to start, so the third yields for 3 s. The leader chooses it by a hash: the
last one placed would be on the same simulator for every arena of a burst. With 500 large arenas, the second
replica then loaded 0.6 to 2.5 s before the third at p99, against 0.3 to 1.3 s without. The effect on the
joins was smaller than the noise described below.

After all processes were killed, with 44 piles of 600 bodies and 30 small fields that had run for 20 s,
seconds until an arena ticked again, one run each:

| | Light: median, last | Heavy: median, last |
|---|---|---|
| Before | 2.0, 3.3 | 3.3, 3.9 |
| After | 0.8, 0.9 | 2.6, 3.3 |

## Running classes

Student p99 of 12 running classes, one run each:

| Meanwhile | p99, ms |
|---|---|
| 125 classes of 4 students leave, and 125 start within 5 s with a join p99 of 60 ms | 22.7 |
| 30 clients export an arena of 200 students again and again | 20.8 |
| 1,500 arenas of 4,950 bodies are created in 2.7 s; the same since the sequencers pace scenes | 25.1; 19.3 |

Streaming had already fixed the exports.

## Where a join of `full_arenas.json` goes

500 arenas are joined within 4 s, and their ticks then take 5 of the 8 cores. The join p99 was 0.9 to 2.4 s
with TLS. A replica takes 2.3 ms to build and 7 ms to touch its 1.3 MiB for the first time, because this
machine returns free pages to its host: page faults were 3.6 times the loaders' own code in the profile. The
cores are then saturated, and the time shows wherever the lowest priority is. I expected it in the load
queue, but in most runs it was before the arena even woke, in the routers' TLS handshakes. Without TLS one
run gave 0.49 s.

| Tried | Join p99, s | Unchanged, in the same series |
|---|---|---|
| No yield after a handshake step | 1.0 | 0.95, 2.1 |
| Loaders at niceness 19 | 0.86 | The same |
| 700 MiB per simulator touched at process start | 0.20, 0.27 | The same |
| A reserve of touched memory, sized by the stopped arenas | 0.74, 1.16, 1.28 | 0.88, 1.01 |

The third row is the bound, and shows that the first access is the whole miss. It is no product: it costs
gigabytes and many core-seconds in every cluster, and helps only once, because the allocator reuses purged
memory before untouched memory.

The reserve does work in every wave, and a load from it took 2 to 4 ms. But the benchmark joins its arenas a
second after their creation, so the reserve was still growing, and competed with the loads. It also raised
the simulators' memory from 2,280 to 2,840 MiB. It is in the commit "Touch a simulator's memory before arenas
load", and the next one removes it. With more lead time it might pay; I did not measure that.

What remains is to make a sleeping body smaller than 260 bytes. All of the above precedes the pacing of
admissions (admission.md), whose first version took the same joins to 5.8 s.
