# A confirmed export was missing after a power loss

**Found by.** An independent test of retention and backups.

**Symptom.** On ext4 only the `.tmp` file remained.

**Cause.** The directory was not synced after the rename.

**Fix.** `write_output_file()` syncs it.

**Test.** `OutputFile.DirectoryIsSyncedAfterTheRename`.

**Cost.** One more sync per file.
