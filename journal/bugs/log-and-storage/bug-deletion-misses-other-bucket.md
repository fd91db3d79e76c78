# A leader with another bucket forgot objects without deleting them

**Found by** the review of bug-other-bucket-reports-loss.md.

**Cause.** S3 confirms the deletion of a key that never existed, so the leader logged it, and a deleted arena's data stayed in the right bucket for good.

**Fix.** A leader deletes objects of another store id only once its store has returned one of them. It probes each released one once per leadership, with a read of one byte.
The others stay released, for a later leader.

**Rejected.** Failing such a deletion: an interrupted upload or deletion also leaves no object, so after a change of address `status` could show an error for good.

**Cost.** If no object of a former address or of 0.4.0 is left to confirm the store, the absent ones stay in the snapshot, at about 25 bytes each.

**Test.** `ObjectStorage.DeletionWaitsForALeaderWithTheBucketOfTheUpload`, which failed before the fix.
