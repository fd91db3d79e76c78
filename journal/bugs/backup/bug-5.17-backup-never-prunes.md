# Errors and foreign files blocked backups

**Found by.** Independent tests of retention, and a review of other backup tools' public bug reports.

**Symptom.** A full backup disk was never pruned. A `.DS_Store` file failed backups and restores. With 4,096 revocations
no restore succeeded.

**Cause.** Pruning was the last step. Every directory entry counted as an arena or a blob. A restore sent every
revocation again.

**Fix.** Retirement and pruning precede the first write. Listings keep only the backup's own names. A restore sends only
the revocations that the cluster lacks.

**Test.** `test_expired_arena_is_erased_although_writes_fail`, `test_files_of_other_programs_are_ignored`.

**Cost.** None.
