# A new gateway relayed a revoked subject's commands to a leader of 0.4.0

**Found by.** An independent fault test of a half-upgraded cluster of 65 nodes.

**How it showed.** Four commands were saved 7 s after the revocation's 201, as a network partition healed. Repeated with 67 nodes, the trials that saved such commands were:

| Runs 0.4.0 | Links that heal first | Before | After |
|---|---|---|---|
| Sequencers | All | 1 of 6 | 0 of 6 |
| Sequencers | To the arena's leader | 6 of 6 | 0 of 6 |
| Gateways and routers | All | 4 of 6 | See [their own bug](bug-old-relay-serves-revoked-subject.md) |

**Cause.** A node relies on the revocations in a sequencer's offer preceding that sequencer's answers. An offer of 0.4.0 has none, and the node
requested the offered map only 250 to 500 ms later.

**Fix.** If the sender of such an offer of a newer map announces itself as a leader, a gateway or router requests the map at once. The map then precedes
every answer of that leader. Refusing all tokens until the map arrives was rejected: it would close every WebSocket of a node that is only cut from the controller.

**Limits.** The leader still opens the revoked subject's epoch; its first command closes the connection. By reading, commands after `JoinEpoch` wait for no answer,
so they can pass for one round trip, and a leader with over 64 KiB queued on the link ignores the request.

**Cost.** One whole map per new link to a leader of 0.4.0, if the node's own map is older. None once the sequencers are upgraded.

**Test.** `MapOffersTest`. The fault test also showed actions that counted twice when repeated with their key. No client of this release repeats one by itself:
the page sends corrections as commands, and neither SDK [retries an action](../../request-keys.md).
