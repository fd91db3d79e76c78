# A forced member missed the blobs that it had just isolated

- **Found by** an independent review of the fix in bug-forced-recovery-restores-foreign-blob.md, which caused it.
- **Symptom.** A member that lagged at the upgrade from 0.1.0 was killed after it had isolated its files and before its snapshot was
  durable, and was then forced. An arena that had been deleted meanwhile returned with `corrupt_data`, in 5 of 5 runs.
- **Cause.** The member continued its old log, whose blobs were in `unverified/`.
- **Fix.** Before the isolation, a manifest records the log's id, snapshot position and last position, and each file's name and
  checksum. A member that starts with exactly that log, still unverified, copies back the listed files that it lacks, and later
  quarantines them as at its first start. The manifest is removed once the snapshot is saved. Any failure leaves the files isolated.
- **Rejected.** Isolating after the save would leave the same window for serving a foreign blob, which is worse. Reverting whenever
  the log is unverified: a crash can leave that flag set beside the new snapshot. Listing only names: after a kill between the manifest
  and the move, `unverified/` can hold an earlier log's file of that name.
- **Test.** `InterruptedSnapshotTest` in `test_upgraded_blobs.py`. Both of its forced recoveries ended in `corrupt_data` before the fix.
- **Cost.** One small file per such snapshot, and a read of 8 bytes per isolated file. After such a kill, those files take twice their space.
