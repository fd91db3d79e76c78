# Foreign directories of earlier releases did harm when no entry could be compared

**Found by** reviews of the [first](bug-1.4-foreign-data-directory.md) [two](bug-1.4-added-sequencers-with-old-directories.md) fixes.

**Cause.** Each such directory has a legitimate twin, and was treated as that twin. The earlier fixes concluded that nothing
could be done. But an action that is safe for both needs no distinction.

| Symptom | Fix |
|---|---|
| Six sequencers of 0.2.0 can form two groups without a common partition. After the upgrade, the second group started on another cluster's directories, and the listing showed that cluster's arenas | The controller records that a partition has committed since the upgrade, and each member that it has not. If the best log has not, the partition pauses |
| A 0.1.0 directory whose log ended before the leader's snapshot kept its blobs, which have the names of the right ones | It serves no blob until it has a leader's entry. Before it takes a snapshot, it quarantines its blobs and fetches all again |
| A 0.1.0 directory of a later generation made the majority quarantine its logs | Its recovery messages end no log. A majority with other logs pauses it until it is emptied or forced |

**Failed attempt.** Any acknowledgement first counted as a match with the leader. A member also acknowledges heartbeats while it
waits for a snapshot, so it kept its blobs. A review then found that a current log could keep its mark across a crash, and so not
recover in an idle partition. An equal log without the mark now overrides it.

**Rejected.** Quarantining the lagging log too: three lagging members of five would then count as lost disks.

**What remains.**

- The second group has the foreign directories at the upgrade itself. Two clusters of one shape store the same partitions and
  members in their controllers, and format 1 links no arena log to a controller. So no node has anything to contradict, and
  refusing would refuse every upgrade of such a cluster.
- A directory that 0.3.0 has run in such a group of another cluster. Such groups never adopt their history, because a node
  cannot tell whether a peer's peer will yet be found foreign. An attempt let every member with a current log adopt it. That
  exposed the swapped group. But a group that was foreign at the upgrade adopted it too, and then merged its log with that of a
  member's own directory, which is otherwise refused. It was undone.
- A 0.1.0 log that ends exactly with a snapshot, at a position that the leader's log has too, is continued. Members take
  snapshots at different indexes, so the leader has no state to compare. Refusing it would refuse idle partitions' own members.
- A 0.1.0 log of a later term or generation still wins if it names [one other member](bug-foreign-log-removes-members.md).

**Tests.** `IsolatedMembers.*`, `Upgrade.DirectoryOfALaterGenerationQuarantinesNoMajorityUnlessForced`,
`tests/regression/test_upgraded_blobs.py`. The first symptom was also reproduced and rechecked on real processes.

**Cost.** One field each in WAL records, log messages, reports and the map. A member that lags behind the snapshots at an upgrade
from 0.1.0 copies the partition's blobs again, and is no source of them meanwhile. If all members of a partition return to their
own disks from before the upgrade, and the controller does not, the partition needs a forced recovery.

An independent review showed two more costs of that quarantine. Files of arenas that were deleted meanwhile stay in it. And a
blob that is damaged on both other members is reported as lost until the operator copies it back; before, it was repaired.
Both have [their own fix](bug-own-blobs-in-quarantine.md).
