# Merging two backups duplicated a deleted arena

**Found by.** A lead from an independent test; reproduced on real processes.

**Symptom.** An arena was deleted. `restore --merge` of two backups, from before and after an earlier restore, gave two copies of it.

**Cause.** A restore or forced recovery changes the name of an arena's entry. The restore recognised a copy by that name or by the
arena's id, and the copy of a deleted arena has a new id.

**Fix.** A copy also matches if its entry had the same id, and its creation key, creation time, owner and name are equal. The second
merge then skips the arena, or fails if the copy is older.

**Rejected.** Matching without the id. One backup can have an arena and its diverged copy, and a repeated restore would then omit one.
So a backup that has the copy under its new id and one that has the original still give two arenas.

**Test.** `MergeOfDeletedArenaTest`, which failed before the fix.

**Cost.** To get the newer backup's state, delete the older copy first.

## After another restore

An independent review found the duplicate again once the copy had itself been restored, because only its latest source id matched.
Its `former_arena_ids`, at most 16, now match too (`test_copy_is_recognized_after_another_restore`, which failed before).

The first attempt broke `RestoredCopiesTest`: `--arena` no longer restored an original from `deleted/` beside its copy. The match now ends
at the latest id that the backup has in `arenas/`.

**Cost:** none.
