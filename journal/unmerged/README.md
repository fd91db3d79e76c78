# Unmerged work

Work after release 0.2.0 that failed its checks. Its figures and names apply to no release.

- [Admission under overload: additions](admission.md)
- [Blobs in the snapshot protocol: additions](blob-durability.md)
- [Bystanders of bulk work](bulk-proposals.md)
- [The client core: additions](client-core.md)
- [Starting many arenas at once](cold-starts.md)
- [Running test suites concurrently](concurrent-suites.md)
- [Stepping a tick while the log syncs](early-stepping.md)
- [An eighth, a half and all of the load on separate machines](edge-at-scale.md)
- [The cost of engine version 2](engine-cost.md)
- [Mechanisms in engine version 2](engine-mechanisms.md)
- [Fan-out against other servers: additions](fan-out-peers.md)
- [Figures of 0.2.0, run by run](figures-of-0.2.0.md)
- [A forced recovery on the wrong member: additions](forced-recovery.md)
- [Commands and HTTP on separate loops of a gateway](gateway-loops.md)
- [Who goes first in a handshake backlog](handshake-order.md)
- [Cuts between roles: additions](link-relay.md)
- [Failover without false elections: additions](log-failover.md)
- [The sequencer's cost at 2,000 arenas: additions](sequencer-cost.md)
- [Using all cores of a sequencer host](sequencers-per-host.md)
- [Why the simulation missed data loss, and what replaced it: additions](simulation-schedules.md)
- [Stepping on the simulator's event loop](simulator-loop.md)
- [Routing around slow nodes](slow-nodes.md)
- [Student loops, and where a router's 20 us per write go](student-loops.md)
- [Tick phases, and the fixed cost of a tick](tick-phases.md)
- [TLS 1.3 records without OpenSSL's record layer: additions](tls-records.md)
- [Two paths for each student: additions](two-paths.md)
