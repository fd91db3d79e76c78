# A restore accepted a record with the blobs of another history

- **Found by** an independent test of the operator's tools.
- **Symptom.** The backup from after a rollback of all disks was copied over the one from before it, and the copy stopped within an
  arena's directory. The restore succeeded, an experiment replayed another lesson, and the arena never ticked again.
- **Cause.** A rollback keeps the names of entries and blobs, and a blob's checksum covers only its own content and name.
- **Fix.** A backup's record has the digest of each blob. `restore` and `backup --verify` treat a blob that differs as damaged.
- **Rejected.** Digests in the manifest: it is not replaced atomically with a record, and does not list `deleted/`.
- **What remains.** Blobs that 0.1.0 or 0.2.0 copied have no digest until they are copied again (`MissingDigestTest`,
  expected to fail). A backup into an empty directory has all digests.
- **Test.** `MixedHistoriesTest`, which failed before the fix.
- **Cost.** One field in a backup's records, about 50 bytes per blob. A cluster does not store it.
