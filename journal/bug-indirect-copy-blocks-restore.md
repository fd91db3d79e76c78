# `restore --arena` refuses a deleted arena beside a twice-restored copy (open)

**Found by.** An independent review of the fixes to the operator's tools.

**How it shows.** An arena is deleted and restored from an older backup. That cluster is backed up, replaced and restored. Then
`restore NEWER --arena ID` fails with `conflict`. Before 3bb9e2d, it restored the arena and its experiment.

**Cause.** Since that commit, the constructor of `RestoreTarget` matches a copy with each of its earlier ids, so that a merge
[does not duplicate it](bug-merge-duplicates-deleted-arena.md). The copy of the older state thus counts as the requested arena.

**Fix.** None was tried. Nothing is lost, and the restore succeeds once the copy is deleted. An older copy that went through one
restore is refused in the same way, as documented. Restoring beside the copy was judged too risky: the restore decides from the same
match, before it compares any content, whether it must reserve ids and start a new generation.

**Test.** `IndirectCopyTest` in `test_indirect_copy.py`, an expected failure.

Cost: none, since the code is unchanged.
