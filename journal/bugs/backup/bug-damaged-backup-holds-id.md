# After a restore failed on a damaged file, an older backup gave a new id

- **Found by** an independent test of the operator's tools.
- **Symptom.** An operator whose newest backup is damaged turns to an older one, and the arena's links ended.
- **Cause.** The first restore had uploaded the blobs that precede the damaged one. The older record may yet write other content under their names,
  so it does not get the id (bug-replaced-restore-leaves-stale-blob.md).
- **Fix.** The command checks all files of an arena before it uploads the first. The unfinished copy then has no blob, and any backup replaces it.
- **Test.** `test_older_backup_keeps_the_id_after_a_restore_failed_on_a_damaged_file`, which failed before the fix.
- **Cost.** A restore reads and hashes each file once more.
- **Not fixed.** A restore that is interrupted within an arena still holds the id against an older backup. Forgetting the digests once every member has applied
  the copy's removal was considered and not built: a member that returns with an older disk has the stale files again.
