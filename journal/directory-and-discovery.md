# No arena directory, and leaders announce themselves

## Problem

The starting design gives the controller an arena directory and placement. It also demands that
running arenas continue without the controller, and a tick gap of 100 ms when a sequencer dies. The
dead sequencer is the controller's leader one time in three, so anything that learns of a new leader
through the controller waits for two elections in a row.

## Decisions

These were made by argument before any code existed; the alternatives were not built.

**The arena id holds its partition** (`serial * 10000 + partition`). An arena never changes partition,
so a directory would only store a constant. With one, creation is two commits in two groups with a
repair path for a crash in between, every gateway and router needs a cache with misses, and 100,000
stored arenas sit in the controller's snapshot. Without one, creation is one commit and works while
the controller is down. The cost is that listing asks every partition's leader.

**A leader announces itself** on the link that every node keeps to every sequencer. Failover then
needs no third party. Each node holds one link per sequencer, so its work is linear in the cluster's
size.

**The partition leader places simulation replicas,** from the loads in the last cluster map and its own
links. The log has to name the replicas anyway, and a fenced replica is replaced without the
controller.

**Liveness and loads are not replicated.** The controller logs only node descriptions and partition
members. A new leader starts from the last map that it received, and restarts the 60 s replacement
delay. Every sequencer hands its copy of the map to a node that connects, so a router can start while
the controller has no quorum (`ControllerTest.RouterStartsWhileTheControllerHasNoQuorum`).

**One blob store** holds scenes, history segments and checkpoints. The replicated state names what
it requires; the store fetches what is absent or fails its checksum. So backfill after a wipe, a new
member's catch-up and repair of a flipped bit are one mechanism. Putting checkpoints through the log
was rejected: several hundred KB in one entry would delay the ticks behind it, for data that can be
recomputed.

## A trap

"Keep the announcement with the highest term" is wrong after a forced recovery, whose survivor can
lead in a lower term than the one that other nodes last heard. A node therefore accepts any
announcement while it knows no connected leader.
