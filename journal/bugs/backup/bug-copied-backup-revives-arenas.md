# A backup copied over an older copy revived deleted arenas

**Found by.** A reading of the restore; reproduced on a running cluster.

**Symptom.** After `cp -r` over an earlier copy, `restore` brought back the arenas that had been deleted in between.

**Cause.** The restore took every directory of `arenas/`, and used the manifest only to find missing ones.

**Fix.** An entry that the manifest lacks is skipped if `deleted/` has it. Otherwise, in a complete backup, it is
reported and left to `--arena`: it may also be a new arena from an interrupted copy.

**Test.** `test_copy_over_an_older_copy_revives_no_deleted_arena`.

**Cost.** A directory that was moved into `arenas/` by hand needs `--arena`. Format 1 has no manifest, and is restored
as before.
