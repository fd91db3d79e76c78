# The quarantine deleted the only copy of a diverged clone's files

- **Found by** an independent review (the cleanup), and by reading while fixing it (the overwrite).
- **Symptom.** A member of 0.1.0 that needed a snapshot quarantined its blobs. Once it had recovered, it deleted those that the
  cluster's state did not name. A later forced recovery overwrote the quarantined files that had the name of a current blob.
  Both were shown on real processes with a planted file. The directory of a real clone was refused in three attempts, and kept its files.
- **Cause.** The [cleanup](bug-own-blobs-in-quarantine.md) took a common arena as proof that the other files were of deleted arenas.
  A clone shares that arena too. Both quarantines use the directory of generation 0, and a rename replaces its target.
- **Fix.** The cleanup and its marker are removed: a file goes only when the member has an identical one. A quarantine renames a
  different file that is in its way.
- **Rejected.** Deleting only the arenas that the member's snapshot has: a clone may have continued one that the cluster deleted.
- **Tests.** `DivergedCloneTest.test_files_of_an_arena_that_only_the_clone_has_stay_in_quarantine` and
  `FallbackCopyTest.LaterQuarantineOverwritesOnlyAnIdenticalFile` failed before. They replace `DeletedArenaTest` and
  `FallbackCopyTest.OnlyACopyThatDiffersOutlastsTheRemoval`, which required the deletion.
- **Cost.** On such a member, the files of deleted arenas stay until the operator deletes them (`DeletedLastArenaTest`, expected to fail).
