# A member waits for its log after an interrupted snapshot transfer

Status: fixed.

Finder: a sweep of the simulation, seed 950002159 at aeb96af. Later commits give the seed another trace.

Symptom: sequencer-1 stays unready after the faults with "partition_id=3: recovery waits for the log up to index 5".

Cause: the member had staged a snapshot, and could not write one of its blobs on a full disk. That blob's arena was then deleted.
The deletion notice cancelled the repair between two attempts. `PartitionBackfill` decided on the snapshot only at the end of an
attempt or of the audit, so it never did, and the leader had no reason to send another. The power loss and the interrupted transfer,
which were suspected first, only made the member lag.

Fix: the periodic `PartitionBackfill::poll()` also decides. The member installs the snapshot without the deleted arena's blobs,
as it already did if another repair ended later. The seed passes at aeb96af with this change alone.

Test: `FullDisk.SnapshotIsInstalledAfterItsOnlyUnwritableBlobIsDeleted`.

Cost: none.
