# A partial copy of a backup restored as complete

**Found by.** A review of other backup tools' public bug reports.

**Symptom.** With arena directories missing, `restore` exited with 0 and `is_backup_complete`.

**Cause.** The directory listing was the only list of arenas.

**Fix.** `manifest.json` lists each entry with its revision. A restore reports missing and outdated entries, and a
backup copies missing files again. Format 1 has no manifest, so its partial copies stay undetected until one backup has
continued it.

**Test.** `test_partial_copy_is_reported`, `test_missing_file_of_an_unchanged_arena_is_copied_again`.

**Cost.** Backup format 2, which earlier releases refuse.
