# `restore --arena` refused a deleted arena beside a twice-restored copy

**Found by.** An independent review of the fixes to the operator's tools.

**How it showed.** An arena is deleted and restored from an older backup. That cluster is backed up, replaced and restored. Then
`restore NEWER --arena ID` failed with `conflict`. Before 3bb9e2d, it restored the arena and its experiment.

**Cause.** Since that commit, the constructor of `RestoreTarget` matches a copy with each of its earlier ids, so that a merge
[does not duplicate it](bug-merge-duplicates-deleted-arena.md). The copy of the older state thus counted as the requested arena.

**Fix.** With `--arena`, a copy that matches only by its `former_arena_ids` is compared first, and stops matching if it lacks the
backup's content. That precedes the decision to reserve ids and start a generation, so the restore proceeds as if the copy had been
deleted. A merge, and an older copy that went through one restore, are still refused, as documented.

**Test.** `IndirectCopyTest` in `test_indirect_copy.py`, whose restore failed before the fix.

**Cost.** With `--arena`, one more comparison for each arena that the cluster has. The restored arena has the backup's links and revocations, not the copy's.
