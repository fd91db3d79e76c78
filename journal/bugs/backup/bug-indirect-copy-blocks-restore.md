# `restore --arena` refuses a deleted arena beside a twice-restored copy (open)

**Found by.** An independent review of the fixes to the operator's tools.

**How it shows.** An arena is deleted and restored from an older backup. That cluster is backed up, replaced and restored. Then
`restore NEWER --arena ID` fails with `conflict`. Before 3bb9e2d, it restored the arena and its experiment.

**Cause.** Since that commit, the constructor of `RestoreTarget` matches a copy with each of its earlier ids, so that a merge
[does not duplicate it](bug-merge-duplicates-deleted-arena.md). The copy of the older state thus counts as the requested arena.

**Failed attempt.** 3607937e restored the arena beside the copy. An independent review showed that it did so beside a diverged or
later copy too, so a link that was revoked in that copy worked again, in 5 of 5 runs. It was undone. Nothing is lost, and the restore
succeeds once the copy is deleted. An older copy that went through one restore is refused in the same way, as documented.

**Test.** `IndirectCopyTest` in `test_indirect_copy.py`, an expected failure.

Cost: none, since the code is unchanged.
