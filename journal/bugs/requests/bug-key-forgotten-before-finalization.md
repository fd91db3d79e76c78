# A repeated action or link counted twice during an upgrade (partly open)

**Found by.** An independent fault test of a half-upgraded cluster.

**Cause.** Three separate ones. A gateway of 0.4.0 ignores the [key](../../request-keys.md). At cluster version 5 a key has no prefix, so the next action after 6 s dropped it.
At the finalization the same key gained the prefix, so that neither an action nor a link was recognized.

**Fix.** The leader adapts a change before it proposes it. It uses the other spelling of a key if the arena has that one. While the arena has a key without the prefix, it omits an action's
`base_revision`. That selects the rule of entry version 1, which keeps the newest 256 actions at any age, and which 0.4.0 applies too. It does not in a burst,
because that rule would drop the keys that gateways still repeat.

With 0.4.0's binaries, nine arenas, and 8 s and one further action before the repetition:

| Runs 0.4.0 | Action | Link |
|---|---|---|
| The gateway | Twice | Twice |
| The leader | Twice | Once |
| Followers, simulators and routers, or no node | Once | Once |
| No node, and the finalization lies between | Once | Once |

**Rejected.** Refusing a key at version 5: the SDKs send one with every action, a first request looks like a repetition, and a gateway of 0.4.0 would still accept both.
The prefix at version 5: members of 0.4.0 would keep other actions than the new ones.

**Open (U35).** The first two rows, and a burst. By reading, also a first request that is still uncommitted while the finalization and its repetition arrive.

**Cost.** An arena keeps up to 256 actions of any kind, about 15 KB, until the last key of version 5 has left them.

**Tests.** `KeyedRequests`; the burst is an expected failure.
