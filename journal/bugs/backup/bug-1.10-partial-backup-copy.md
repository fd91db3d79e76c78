# A partial copy of a backup restored as complete

**Found by.** A review of other backup tools' public bug reports.

**Symptom.** With arena directories missing, `restore` exited with 0 and `is_backup_complete`.

**Cause.** The directory listing was the only list of arenas.

**Fix.** `manifest.json` lists each entry with its revision. A restore reports missing and outdated entries, and a
backup copies missing files again. Format 1 has no manifest, so its partial copies stay undetected until one backup has
continued it.

**Test.** `test_partial_copy_is_reported`, `test_missing_file_of_an_unchanged_arena_is_copied_again`.

**Cost.** Backup format 2, which earlier releases refuse.

## Format 1

**No detection is possible.** With the binaries of 0.1.0 and of 0.2.0, a cluster with two arenas was backed up, one arena
was deleted, and the cluster was backed up into a new directory. The first backup without that arena's directory was
byte for byte the second. Any rule that refuses the partial copy refuses a whole one.

**Fix of the claim.** `restore` reports `is_backup_complete: null` for such a backup and says what it cannot check. It
fails if the backup has no arena at all. Test: `test_partial_copy_of_format_1_is_not_called_complete`.

**Cost.** Restoring an old backup of an empty cluster exits with 1, after it has restored the revocations.
