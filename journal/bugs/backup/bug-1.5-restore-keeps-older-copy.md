# A final restore kept the copy of a trial restore

**Found by.** An independent test of the operator's tools.

**Symptom.** The second restore exited with 0, but commands, experiments and a revocation were missing.

**Cause.** The idempotency key named only the backup's entry, so a later state of the arena counted as a repetition.

**Fix.** The key has the record's revision and digest. A restore that finds a copy of an older state restores the other
arenas and fails. It does not replace the copy, which may have acknowledged commands of its own, and whose blob names a
lagging member may hold with other content. An incomplete copy is replaced.

**Test.** `test_copy_from_a_trial_restore_is_reported`, `test_merge_reports_damage_and_continues_from_a_newer_backup`.

**Cost.** A migration must empty the trial cluster before its final restore.

## Copies without a digest

**Found by.** Two later independent tests of the operator's tools.

**Symptom.** A trial copy that 0.2.0 had restored, or one from another backup directory, was skipped although it lacked a
revocation. A newer copy from which an experiment had been deleted was called older.

**Cause.** Without a digest in its key, the copy was judged by counts, which its own use changes.

**Fix.** `continues_record()` reads the copy and checks that it has the backup's links, revocations, participants,
experiments and state hashes, or a later state of each. Backups use the same check for directories of format 1.

**Test.** `TrialCopyWithoutRevisionTest`.

**Cost.** Such a restore downloads the history of each arena that it skips. [Names and settings](bug-merge-ignores-names-and-settings.md)
have a check of their own.

**Regression.** An independent test of this fix found that a newer copy was called older if a forced recovery had lost some
of the backup's ticks, with the advice to delete it. A copy from a later generation is now skipped, or
[reported as lacking changes](bug-merge-skips-rolled-back-arena.md)
(`test_copy_from_after_a_forced_recovery_is_not_called_older`). Other diverged copies have no order, so the error says
that the copy may have changes of its own, and advises no deletion.
