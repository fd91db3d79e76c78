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

## With an outdated manifest

An independent review interrupted the copy before `manifest.json`. The outdated entry was then listed, so a restore took it and a
backup erased the later record. Both now fail with the two names if the retired record has a higher revision and may continue the
listed one (`OutdatedManifestTest`, which failed before). Links are also compared by their nonces for that.

Choosing by revision was rejected, because records alone do not prove a common history. If they contradict each other, as after a
rollback, the listed entry still wins and replaces the other.
