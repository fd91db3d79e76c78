# A merge after a restore fails although nothing was lost (open)

**Found by.** An independent test of the operator's tools.

**Symptom.** After a restore of Friday's backup, `restore --merge` of Monday's fails if a student saved 32 or more versions of a program in between.

**Cause.** The check for dropped versions of `bug-merge-misses-lost-changes.md` is skipped only if the partition's lineage proves that nothing was lost.
A restored arena has a new history id, and no such proof.

**Options.** None was built.

- Skipping the check for a copy of the same entry with a higher revision is wrong: a rollback between the two backups keeps the entry's name, and the merge would succeed without a lost version.
- A version's `revision` does not help either, since both histories have dropped the version that differs.
- A backup could carry its partition's lineage, and a restored arena keep it. That changes both formats, and does not help existing backups.

**Test.** `MergeAfterRestoreTest` in `test_merge_losses.py`, an expected failure (U31).
