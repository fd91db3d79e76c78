# A foreign data directory destroyed the intact members' data

**Found by** an independent test of the operator's tools, and one modelled on public reports about etcd.

**Symptom.** One sequencer started on another cluster's directory, or on its own from before a restore. The other two
aborted, or took the foreign log.

**Cause.** Nothing on disk or in a log message named its history, and two histories use the same terms and indexes.

**Fix.** Every WAL batch and partition file names the node id and a random history id. A wrong node id stops the start. Nodes of different histories answer each other's recovery as empty disks, so the others
still recover after a power loss.

**First attempt.** An empty directory adopted the history of the first peer that it heard, which could be the foreign
one. It now waits for a peer that has recovered.

A wrong `cluster.id` first stopped the start too. After a power loss the other two then paused, for lack of its answer.

**Review.** An independent review of the change found two more faults. An empty node that copied logs of an earlier release and
won the election drew an id that those logs could not adopt; it now counts as holding them (`HistoryGuard` test). And a
foreign directory of 0.1.0 joined a cluster upgraded from 0.1.0; each member may now bring only one such disk.

**Limits.** Directories of earlier releases are compared by the disk ids in their crash vectors, and 0.1.0 stored none. So a
foreign one is undetected at that node's first start after 0.1.0. The review also found that a node's own was refused if
the others had run 0.2.0 without it. It was then declared lost, so it now quarantines its logs (`Upgrade` test).

**Tests.** `ClusterHistory.DirectoryOfAnEarlierHistoryIsNamedAndHarmsNoOtherNode` and
`DirectoryOfAnotherNodeIsRefusedAndLeftUntouched`; `tests/regression/test_cluster_history.py`; the schedule
`foreign_disk`.

**Cost.** Version 2 of the WAL, partition files and log batches. `node.id` can no longer be changed on
existing data.
