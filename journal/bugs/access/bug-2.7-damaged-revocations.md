# Damage to a backup's revocations went unnoticed

**Found by.** An independent test of the operator's tools.

**Symptom.** One flipped bit validated a revoked account. With a truncated file, no arena was restored.

**Cause.** The file had no checksum, and its parser's exception ended the restore.

**Fix.** Format 2 has two copies with checksums. A restore applies the intact ones, restores the arenas, and fails with
the damaged file's name. Format 1 has no checksum to verify.

**Test.** `test_damaged_revocations_are_reported_and_stay_in_force`.

**Cost.** Backup format 2.

**Format 1.** Its file is `{"revocations":[{"subject":"mallory","revoked_at":1799425945}]}`, and no other file depends on
it. With another letter or digit it is the valid backup of a cluster that revoked another subject, or at another time,
so no restore can tell. `restore` now says so, and does not call the backup complete.
