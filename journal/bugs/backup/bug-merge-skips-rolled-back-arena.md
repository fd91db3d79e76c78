# A merge skipped an arena that a rollback had made older than the backup

- **Found by** an independent test of the operator's tools.
- **Symptom.** After a rollback of all disks or a forced recovery, `restore --merge` exited with 0. The arena lacked the
  backup's experiment, and a revoked link worked.
- **Cause.** An arena with the entry's history id counted as its later state, without a look at the record.
- **Fix.** The arena is skipped if its partition has the record's lineage position, or else if its content continues the record.
  Otherwise the restore fails and names it. It is not replaced, because it may have acknowledged changes of its own.
- **Test.** `RolledBackArenaTest`. A copy of such an arena was skipped too: `test_copy_from_after_a_forced_recovery_is_not_called_older`.
- **Cost.** A merge reads the record of each arena that it skips, and its history if there is no matching position. A damaged
  record of such an arena is now reported.

## After a later restore

An independent test of the operator's tools found the same skip once the rolled-back cluster had been backed up and restored. A
rollback keeps the entry's name, and `is_older_copy()` took the copy's higher revision as proof that it continued the record. The
content now decides (`test_copy_from_after_a_rollback_does_not_hide_the_lost_changes`, which failed before).

**Cost:** the merge of an older backup reads each such arena's history. It fails if a display name or `keeps_running` that 0.1.0 or
0.2.0 set differs between the two backups.
