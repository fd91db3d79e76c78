# Evicting slow, lossy and flapping nodes

A sequencer that ran 15 of every 50 ms kept its leaderships. [An earlier attempt](unmerged/slow-nodes.md) compares the signals.

- The controller compares a role's nodes, so a stall of the whole host evicts none, and the limit is exact.
- A loop's own CPU time is no stall: moving an overloaded node's work would overload its peers in turn.
- Where most of a role shares its cores, run-queue time and bursts of stolen time do not count. The earlier attempt marked 15 nodes in 20 minutes on a compiling host.
- Loss comes from `TCP_INFO`, as the median over links, since two probes per second cannot show 10% within a second.
- An eviction is a preference and never a refusal, so a wrong one stops nothing. A router redirects its students only once.
- Only a peer that streams entries gets the failure timeout of 80 ms, or twice its longest recent silence. Idle clusters keep 175 ms.
- A sequencer recomputes its leadership penalty for a map only if its own eviction changed. Doing so for each map failed two controller tests; the mechanism was not traced.

One run each on 32 idle cores: `slow_nodes` had a p99 of 34 ms and a p99.9 of 59 ms (0.3.0: 130 and 220). In a smaller run, an eviction followed its fault by 0.3 to 0.7 s. Those periods are
about 1% of the run, so I expect only a lower threshold to reach 33 ms. It would evict a node for two long stalls. In `failover`, a student's gap was 27 and 98 ms for a killed and a
frozen sequencer, and 35 and 24 ms for a killed and a diverged simulator.

## Synchronized probes hid a slow node

Two later runs of `slow_nodes` on idle cores had a p99 of 53 to 91 ms, and a slow sequencer led for 8.5 to 15 s of its 15 s. Shared tick phases and stolen time were wrong guesses:
in virtual time the leader left within 0.5 s at 17 offsets, and those runs had only 0.01 to 0.06 stolen cores.

Without a recent stall, `StallMeter` probed 41.2 ms after its last probe. A node that runs for 15 of every 50 ms probes when it resumes, so each next probe was 8.8 ms late. The meter subtracts the
thread's CPU time and ignores up to 8 ms, so with 0.8 ms of work per period it saw no stall, indefinitely. Only a first probe early in a suspension, or another stall, ended that cycle.
Virtual time has no CPU time, and a busy host supplies other stalls, so neither showed it.

Now four probes 10.3 ms apart follow any probe that is over 1 ms late. Varying the long interval should work too, but would change the timers of every healthy node; it was not tried.
In a model of that fault with a thread that is 25% busy, the old meter missed all 30 starting phases, and the new one none. On 32 shared cores, the full load with four such faults of 4 s gave, in this order:

| Meter | `recovery_s` of each fault | Faults without an eviction | `stolen_share` at the evictions |
| --- | --- | --- | --- |
| Old | 4.0, 0.8, 1.1, 13.4 | The first | 0.25 to 0.78 |
| New | 0.36, 0.46, 0.40, 0.45 | None | Below 0.01 |
| Old | 1.2, 4.0, 1.0, 1.2 | The second | 0.25 to 0.36 |
| New | 0.35, 0.30, 7.3, 1.5 | None | 0.01, 0.02, 0.31, 0.47 |

The stolen time differs too much to compare the p99. The recoveries of 13.4 and 7.3 s had an eviction and coincided with stolen time; they were not traced.

## Stolen time can hide one too

That fault gives a `suspension_share` of only 0.3 to 0.55. On shared cores the controller subtracted the host's stolen share before it compared with 0.27, so from
about 15% of stolen time an eviction came by chance or never. Stolen time now stops counting once two reports 400 ms apart exceed the threshold: a burst is
over by then, and lasting steal raises the peers' median too. With 0.25 added to the stolen share, the eviction took about 5.5 s before and 0.7 s after, one run each.

## Joins

In `zone_loss`, a third of the joins went to the silent gateway and waited for their timeout of 3 s. A join now races the next gateway after 250 ms, unless
the first has answered another request meanwhile, so a busy gateway gets no extra load. A student's connection races the next router on its standby socket, and a router
asks no silent simulator for a snapshot. On 32 idle cores, one run each, the join p99 fell from 3.0 s to 269 ms, and the refused commands from 5,313 to none.
The SDKs' first join has only the link's URL, so there DNS or a proxy must skip a silent gateway.

Three alternating runs of `slow_nodes --tls` on 32 cores had a student p99 of 52.5, 94.5 and 48.8 ms on 3204b0e0, before both fixes, and 23.7, 34.2 and 22.9 ms on
cde1d98e. The host withheld 330 and 189 CPU seconds from the second pair.
