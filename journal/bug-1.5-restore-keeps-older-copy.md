# A final restore kept the copy of a trial restore

**Found by.** An independent test of the operator's tools.

**Symptom.** The second restore exited with 0, but commands, experiments and a revocation were missing.

**Cause.** The idempotency key named only the backup's entry, so a later state of the arena counted as a repetition.

**Fix.** The key has the record's revision and digest. A restore that finds a copy of an older state restores the other
arenas and fails. It does not replace the copy, which may have acknowledged commands of its own, and whose blob names a
lagging member may hold with other content. An incomplete copy is replaced.

**Test.** `test_copy_from_a_trial_restore_is_reported`, `test_merge_reports_damage_and_continues_from_a_newer_backup`.

**Cost.** A migration must empty the trial cluster before its final restore.
