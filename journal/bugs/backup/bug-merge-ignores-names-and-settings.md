# A merge kept a copy with an older display name or `keeps_running`

- **Found by** reading, during the [fix for trial copies](bug-1.5-restore-keeps-older-copy.md).
- **Symptom.** `restore --merge` exited with 0 and skipped the arena.
- **Cause.** The comparison covered only fields that change in one direction.
- **Fix.** A differing value passes only if the copy set it at a revision above the backup's. Otherwise the restore fails and
  names the field. Backups do not use this check, since it would refuse a directory of 0.2.0 after an ordinary change.
- **Test.** `test_copy_with_another_name_is_reported_unless_that_was_set_later`, and the same for a setting.
- **Cost.** 0.1.0 and 0.2.0 stored no such revision, so a newer value that they set is reported too.
