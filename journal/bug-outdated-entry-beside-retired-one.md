# The outdated entry of a deleted arena replaced its latest one

- **Found by** an independent test of the operator's tools.
- **Symptom.** A backup was copied over an older copy. `restore --arena` then lacked the last experiment, and a backup into the
  copy erased it.
- **Cause.** The copy had the arena in both `arenas/` and `deleted/`, and both commands preferred the first.
- **Fix.** The higher revision wins. A restore reports a damaged record on either side instead of taking the other.
- **Test.** `OverwrittenBackupCopyTest`.
- **Cost.** None known.

## Regression

An independent test of this fix rolled back all disks after the deletion. The next backup was accepted, so the two entries were of
different histories, and the abandoned one won by its revision. A backup now checks the lineage position of a retired entry whose arena
has returned. An entry that the manifest lists always wins (`RolledBackDeletionTest`).
