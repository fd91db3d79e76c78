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
| Confirm only when no such side can exist | The 201 while a partition's majority is out of reach | **Chosen** |

None but the last was built.

**Design.** To serve a token, a side needs a partition's majority. Each sequencer keeps the union of all revocations and key states that it has seen, stores it in the file
`access_state`, sends it first on each link, and passes on what is new to it. A revocation is confirmed once no partition has a possible majority that has not stored it. Every later majority
then includes a member that has it, whichever nodes restart or change sides. Otherwise the answer after 5 s is 504, which says that the change is stored and names the members. It is in force on
the controller's side, and a repetition succeeds once they are reached. The revocations of a restore do not wait: its arenas are written afterwards, through leaders that the same gateway reaches.

**The first design was wrong in two ways.** It counted a sequencer that had the revocation only in memory. It also confirmed one that all gateways and routers had. But those store nothing, so
one that restarts beyond the split takes that side's state, and the controller drops a silent one from its map after an hour. A file on each gateway would not help against a new one.

**Cost.** Dead nodes look like a far side. While a partition has lost its majority, or their disks are full, or no leader has reported its members, revocations take effect but get 504. Each sequencer
writes and syncs one file per change, at most ten times a second and not on the log's thread. A sequencer of 0.4.0 stores nothing, and confirms as it did.

**What remains, and why.** After a 504, the far side serves the subject until the split ends or an operator stops those nodes. By the argument above, only a side that stops serving without the
controller could prevent that, and the manual promises that arenas run without it. `SplitNetwork.UnconfirmedRevocationHoldsBeyondTheSplit` is an expected failure.
