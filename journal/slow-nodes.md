# Evicting slow, lossy and flapping nodes

A sequencer that ran 15 of every 50 ms kept its leaderships. [An earlier attempt](unmerged/slow-nodes.md) compares the signals.

- The controller compares a role's nodes, so a stall of the whole host evicts none, and the limit is exact.
- A loop's own CPU time is no stall: moving an overloaded node's work would overload its peers in turn.
- Where most of a role shares its cores, run-queue and stolen time do not count. The earlier attempt marked 15 nodes in 20 minutes on a compiling host.
- Loss comes from `TCP_INFO`, as the median over links, since two probes per second cannot show 10% within a second.
- An eviction is a preference and never a refusal, so a wrong one stops nothing. A router redirects its students only once.
- Only a peer that streams entries gets the failure timeout of 80 ms, or twice its longest recent silence. Idle clusters keep 175 ms.
- A sequencer recomputes its leadership penalty for a map only if its own eviction changed. Doing so for each map failed two controller tests; the mechanism was not traced.

One run each on 32 idle cores: `slow_nodes` had a p99 of 34 ms and a p99.9 of 59 ms (0.3.0: 130 and 220). In a smaller run, an eviction followed its fault by 0.3 to 0.7 s. Those periods are
about 1% of the run, so I expect only a lower threshold to reach 33 ms. It would evict a node for two long stalls. In `failover`, a student's gap was 27 and 98 ms for a killed and a
frozen sequencer, and 35 and 24 ms for a killed and a diverged simulator.

## Joins

In `zone_loss`, a third of the joins went to the silent gateway and waited for their timeout of 3 s. A join now races the next gateway after 250 ms, unless
the first has answered another request meanwhile, so a busy gateway gets no extra load. A student's connection races the next router on its standby socket, and a router
asks no silent simulator for a snapshot. On 32 idle cores, one run each, the join p99 fell from 3.0 s to 269 ms, and the refused commands from 5,313 to none.
The SDKs' first join has only the link's URL, so there DNS or a proxy must skip a silent gateway.
