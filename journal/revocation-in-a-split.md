# Revoking a subject or key during a network split

**Problem.** Subjects and keys are revoked in the controller's log. With four or more sequencers, a split can leave a partition's majority, a gateway and a router
on the side without the controller. An independent test used a revoked token there 65 s after the 201.

**No design has all three properties:** arenas are served without the controller, a revocation is always confirmed, and a confirmed one holds everywhere. The far side
receives the same messages, none, whether the controller's hosts have crashed or have committed a revocation. If it serves in the first case, it serves in the second.

| Option | Gives up | Verdict |
|---|---|---|
| A lease: no token after 60 s without the controller's leader | Every class ends 60 s after two hosts fail, and the revocation still misses for 60 s | Rejected |
| A lease for accounts and admins only | Teachers cannot run a class without the controller, and their links still work | Rejected |
| Revocations in every partition's log | The same confirmations as below. It also needs a new entry format, and a write per partition | Rejected |
| Confirm only when no such side can exist | The 201 while a partition's majority and a gateway or router are all out of reach | **Chosen** |

None but the last was built.

**Design.** To serve a token, a side needs a gateway or router and a partition's majority. Any sequencer passes a revocation to the nodes that it reaches. So a revocation is
confirmed once all gateways and routers have it, or once no partition has a possible majority without it. The reports already carry each node's map position, so no message
or format changes. Otherwise the answer after 5 s is 504, which says that the change is stored and names the nodes. It is in force on the controller's side, and a repetition succeeds once
they are reached. The revocations of a restore do not wait: its arenas are written afterwards, through leaders that the same gateway reaches.

**Cost.** Dead nodes look like a far side. If a partition has lost its majority and a gateway or router is down too, revocations take effect but get 504.
A partition whose members no leader has reported counts as such a majority.

**What remains.**

- After a 504, the far side serves the subject until the split ends or an operator stops those nodes. `SplitNetwork.UnconfirmedRevocationHoldsBeyondTheSplit` is an expected failure.
- No node stores its map. If the node whose confirmation counted restarts, and then reaches only the far side, it takes that side's map. This needs a second change of the
  network during the split, and was not tested. Closing it needs the third option.
- The controller removes a node from its map after an hour without a report. A far gateway then no longer prevents the 201. This is read from the code, and was not tested.
