# Damage to a backup's revocations went unnoticed

**Found by.** An independent test of the operator's tools.

**Symptom.** One flipped bit validated a revoked account. With a truncated file, no arena was restored.

**Cause.** The file had no checksum, and its parser's exception ended the restore.

**Fix.** Format 2 has two copies with checksums. A restore applies the intact ones, restores the arenas, and fails with
the damaged file's name. Format 1 has no checksum to verify.

**Test.** `test_damaged_revocations_are_reported_and_stay_in_force`.

**Cost.** Backup format 2.
