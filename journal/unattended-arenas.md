# Arenas without clients

## Problem

In 0.1.0 an arena hibernated only when it had no client and no moving body. A pendulum never rests, so the
`pendulums` template kept three replicas, and wrote 41 MB a day on each sequencer, after the class had left.
The old test asserted exactly that: `ArenaStaysAwakeWhileWatchedOrMoving`.

## Decisions

- The delay is 60 s with moving bodies, and stays 5 s at rest. Hibernation already ended on a verified tick, and
  simulated time is counted in ticks, so no new state is stored. A new leader restarted the delay, [until 0.5.0](bugs/simulators/bug-hibernation-delay-restarts.md).
- `keeps_running` means always. Rejected: "while bodies move", the rule of 0.1.0. Only simulators know whether
  a body moves, so a new leader could not tell which hibernated arenas to wake, and a checked box beside "Idle"
  looks broken. The cost is that an arena at rest ticks too, which the limit of three per teacher bounds.
- The setting is a control record, not a world command, so it changes no hash and no experiment file. A restore
  keeps it and wakes the arena; a fork does not inherit it.
- Only the owner sets it, because it uses the owner's quota. That quota shares its code, and its weakness, with
  the one on arenas: concurrent requests to different gateways can exceed it.

## Check on real processes

`pendulums` was live 55 s after its last use at about tick 122, and hibernated at tick 3,797 with a checkpoint at
3,796. Woken again, a replay from the scene matched all 3,987 live hashes. Restored into a new cluster with
`keeps_running`, it ticked without a client.
