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

**Limits.** Directories of earlier releases are compared by the disk ids in their crash vectors, and 0.1.0 stored none. The review also found that a node's own was refused if
the others had run 0.2.0 without it. It was then declared lost, so it now quarantines its logs (`Upgrade` test).

**Without a stored identity.** Two kinds of evidence now cover the first start after 0.1.0, and directories of 0.2.0 whose
ranges of disk ids overlap by chance:

- Recovery messages carry hashes of up to eight entries. A sequencer's entry holds a clock reading, so two clusters differ at
  equal terms and indexes. Only the longer log can make the comparison, so one side's verdict now suffices.
- A majority holds every committed entry. If its logs end earlier, the best log is foreign or the majority is on old disks. Nothing
  tells these apart, so the partition pauses, and the operator empties or forces that node.

On real processes, five foreign directories of 0.1.0 (shorter, longer, with higher terms, with snapshots on either side) were
refused and nothing was lost. Before, the one with snapshots and higher terms lost 3 of 12 arenas and added 904.

Two cases remain, in which every log of the directory has a legitimate twin. One that ends before the majority's snapshots looks
like a lagging member: no intact member loses anything, but the node keeps foreign blobs under the same names. One of a later
generation looks like a forced survivor, and the others quarantine their logs. A single comparable entry in any partition,
the controller's included, exposes both. [A later fix](bug-foreign-directory-without-comparison.md) narrows them.

**Tests.** `Upgrade.*`; `ClusterHistory.DirectoryOfAnEarlierHistoryIsNamedAndHarmsNoOtherNode` and
`DirectoryOfAnotherNodeIsRefusedAndLeftUntouched`; `tests/regression/test_cluster_history.py`; the schedule
`foreign_disk`.

**Cost.** Version 2 of the WAL, partition files and log batches. `node.id` can no longer be changed on
existing data. An upgrade from 0.1.0 with one lagging member and one old disk needs a forced recovery.
