# A gateway or router of 0.4.0 relays a revoked subject's commands after an outage (open)

**Found by.** The fault test of [the opposite mix](bug-revocation-missed-during-upgrade.md), with upgraded sequencers.

**Cause.** Such a node takes revocations only from a map, which above 64 nodes it requested 250 to 500 ms after a new link's offer. It also checks a waiting session again only in a sweep, every 250 ms.

**Attempt.** A sequencer now sends such a node its map first on each link. That removes the first delay, but not the second, which 0.4.0 has at any size. Six trials each, in which the link to the arena's leader healed first:

| Nodes | Sequencers | Trials that saved commands | Commands |
|---|---|---|---|
| 67 | Before | 6 | 69 |
| 67 | After | 5 | 25 |
| 64 | After | 6 | 11 |

**Not built.** The leader could refuse the sessions. But `OpenSession` has neither the token's time, nor its creators, nor its key, so it would have to refuse all of them on every new link
of such a node, and above 64 nodes each change of leader opens links. Refusing only listed subjects would miss links and keys.

**Cost.** One whole map per new link to a gateway or router of 0.4.0.

**Test.** `ReconnectingGatewayHasTheRevocationsBeforeItKnowsALeader`. The rest (A9) is in 0.4.0's code, so no test without that binary shows it.
