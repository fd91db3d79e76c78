# A lagging member's intact blobs were of no use after an upgrade from 0.1.0

- **Found by** an independent review of the [fix for foreign directories](bug-foreign-directory-without-comparison.md).
- **Symptom.** A blob that was damaged on the other members counted as lost, although the lagging member had it. The files of
  deleted arenas stayed.
- **Cause.** That member quarantined its blobs as possibly foreign, and nothing read or cleaned that quarantine.
- **Fix.** Release 0.1.0 already logged a random id with each arena. If the member's state and the snapshot share one, they have
  applied the same entry, and a marker file makes the quarantined files fallback copies. The member takes one if a peer lacks the
  blob and none supplies it. Once it holds all blobs, it deletes the others.
- **Rejected.** Checking each blob against the log: the state has no digest of scenes, records or segments. Skipping the quarantine:
  a copy of the cluster that ran on by itself shares the ids, so the peers' files must come first. Evidence from other partitions:
  a foreign directory's empty logs are continued, and then match too.
- **What remains.** If every arena that the member knew in a partition was deleted meanwhile, the snapshot holds nothing that
  depends on them. Their files then cannot be told from another cluster's, and stay (`DeletedLastArenaTest`, expected to fail).
- **Tests.** `QuarantinedIntactBlobTest`, `DeletedArenaTest`, `FallbackCopyTest.*`.
- **Cost.** One more file lookup per start of a partition, and per failed fetch or report of a missing blob. A directory from a
  copy of the same cluster can supply a blob that the reachable peers lack, as it can in format version 2.

## The automatic repair is undone

It [accepted a diverged clone's blob](bug-diverged-clone-fallback.md). The cleanup stays. The intact blob again needs a manual copy
(`QuarantinedIntactBlobTest`, expected to fail; `ManualRepairTest`).

The repair had also missed a member without a snapshot, as a later independent review found with directories that the 0.1.0 binary
had just written. By reading, that member has applied no WAL entry when the states are compared. It writes no marker, so it gets no
cleanup either. A test on partition 2 of the stored release data, which has no snapshot, did not show it.

## The cleanup is undone

It [deleted the only copy](bug-quarantine-deletes-only-copy.md) of a diverged clone's files.
