# Above 64 nodes, a revoked teacher deleted an arena

**Found by.** An independent fault test.

**How it showed.** Through a gateway that had just reconnected, or was idle and cut from the controller's hosts, a revoked subject or a deleted
key got tokens, deleted an arena and had commands saved.

**Cause.** The check after a leader's answer relies on the map preceding that answer. A sparse map was only offered, and fetched 250 ms
later. An idle gateway had no link on which to get an offer. At any size, listings, creations, backups, restores, drains and revocations
were checked only before their wait for a leader, and commands only in a sweep.

**Fix.** An offer carries the revocations and key states ([design](../../one-control-plane.md)). Gateways and routers keep three further
sequencers. Every read is checked again at its response and for each streamed part, a creation after its ticket, a session when its
leader arrives, and each command. Every change by an admin first has the controller confirm the map.

**Cost.** An offer grows by about 30 B per revoked subject. Each command takes one more lock and lookup. A restore's requests
take a round trip to the controller and fail while it has no leader.

**Test.** `RevocationPaths`, the simulation's schedule `resize`, and `revoke_during_pause` of the independent check.
