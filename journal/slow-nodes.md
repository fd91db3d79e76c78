# Evicting slow, lossy and flapping nodes

A sequencer that ran 15 of every 50 ms kept its leaderships. [An earlier attempt](unmerged/slow-nodes.md) compares the signals.

- The controller compares a role's nodes, so a stall of the whole host evicts none, and the limit is exact.
- A loop's own CPU time is no stall: moving an overloaded node's work would overload its peers in turn.
- Where most of a role shares its cores, run-queue and stolen time do not count. The earlier attempt marked 15 nodes in 20 minutes on a compiling host.
- Loss comes from `TCP_INFO`, as the median over links, since two probes per second cannot show 10% within a second.
- An eviction is a preference and never a refusal, so a wrong one stops nothing. A router redirects its students only once.
- Only a peer that streams entries gets the failure timeout of 80 ms, or twice its longest recent silence. Idle clusters keep 175 ms.
- A sequencer recomputes its leadership penalty for a map only if its own eviction changed. Doing so for each map made it count as isolated
  in the moment between learning of a new node and linking to it.
