# Cuts between roles

## Problem

In 0.1.0, routers cut from two of five simulators froze 3 of 12 arenas for as long as the cut lasted: the leader saw
three healthy replicas. A leader cut from the simulators or from a gateway stalled for 2.7 to 4.4 s. The simulation
missed it because it demanded progress only after healing every fault.

## Options

These were compared by argument; the third was built.

1. **Routers report unreachable replicas, and the leader moves them.** Each pair of roles needs its own mechanism.
   Two routers can ask for opposite moves, three simulators leave no target, and one cut rebuilds hundreds of replicas.
2. **A link timeout of 0.3 s.** It cannot tell a cut from a loaded machine, and closing a link repairs nothing.
3. **Tunnel the link through a third node.** One mechanism below all roles, which already recover from a reopened
   link. An indirect probe separates the cases: a slow peer answers on both paths or neither, and a cut one only
   through the relay.

Only sequencers relay. Every node is linked to them, and a relay vouches for the identity of both ends, which a node
that faces clients must not do. Links between sequencers are left to Raft. A window of 256 KiB bounds what a relay
queues per tunnel. The CPU cost for a relay under full load has not been measured.

## Results

The longest gap in ticks or acknowledgements of any student, in virtual time, over a cut of both directions and of
each one (`node_test --gtest_filter='*LinkCut*'`). Students send every 40 ms, so 52 ms is no disturbance.

| Cut | Gap, ms |
|---|---|
| Routers from two of five simulators | 283 |
| Leader from one simulator, routers from another | 279 |
| Leader from all simulators | 284 |
| Leader from one gateway | 334 |
| Leader from all routers | 52 |
| Two simulators from every sequencer, with the relay alone | 2,637 |
| The same, replacing unresponsive replicas of a stopped arena | 1,318 |

Forty rounds of overlapping pauses of up to 0.7 s caused no tunnel and no replacement.

## Wrong guesses

- "Unresponsive" first meant silent. In a one-way cut the simulator's probes still arrive, so that direction stayed
  at 2.6 s. It now means that this node's own probe is unanswered.
- Two router tests made a router lag by blocking or delaying its simulators. The relay repaired their fault, so they
  now block the relay's path too. One showed that a direct path that works but has 300 ms of delay alternates with a
  tunnel, at the hold time of 5 s.
- No relay helps a router that reaches no sequencer; its viewers must leave. With four of five routers in that state,
  a client that doubled its timeout at each router needed over 30 s (`--schedule link_cuts --seed 117`). It now
  doubles once per round of its list.

## Jitter

On 14 virtual machines whose network had a p99 of 22 to 310 ms, 790 link ends became tunnels in 3 minutes without any cut, most of them between routers. Up to
64 nodes, routers link to each other so that a relayed feed needs no dial, and most such links carry nothing. Their probe every 0.5 s counted as
unanswered after only 50 ms, because the link had been silent before it. With a direct path that stalls for 0.5 s ten times (`net_test --gtest_filter='Stalling*'`):

| Link | Change | Replacements before | After |
|---|---|---|---|
| No messages for 5 s | A probe must be unanswered for 0.75 s | 10 | 0 |
| In use | Each tunnel adds 0.2, 0.4 and then 0.8 s to the pair's next grace period, for a minute | 19 | At most 4 |

The first cut of a link in use is repaired as fast as before. The run on separate machines was not repeated.
