# A merge after a restore fails although nothing was lost (partly open)

**Found by.** An independent test of the operator's tools.

**Symptom.** After a restore of Friday's backup, `restore --merge` of Monday's fails if a student saved 32 or more versions of a program in between.

**Cause.** The check for dropped versions of `bug-merge-misses-lost-changes.md` is skipped only if the partition's lineage proves that nothing was lost.
A restored arena has a new history id, and no such proof.

**Fix.** From cluster version 6 on, the backup of an arena with programs has its history id and its partition's last 128 leaderships (`CopyLineage`), and a restored arena keeps those of its last four
copies. If one of them has the older backup's history id and includes its position, that backup is an earlier state, and no version can have been lost. The older backup may be of 0.4.0.

**Rejected.**

- Skipping the check for a copy of the same entry with a higher revision is wrong: a rollback between the two backups keeps the entry's name, and the merge would succeed without a lost version.
- A version's `revision` does not help either, since both histories have dropped the version that differs.
- One list of positions without history ids: a partition's log can hold two copies of an arena, after a deletion and a restore.

**Open (U31).** A restored backup without a lineage, and a position beyond those bounds. Nothing else records that history.

An independent test found a third case: an incremental backup skips an unchanged arena, so its record keeps the lineage of the first copy, which may be none or end before the merged backup's position.
`backup --verify` or a new directory avoids it. Reading the record again after each change of its partition would make most backups read every record; that was not attempted.
`MergeAfterRestoreTest` has the expected failure.

**Cost.** About 15 bytes per leadership in the backup and in the restored record: at most 2 KB per copy. No rule for applying entries changes.

**Tests.** `MergeAfterRestoreTest` in `test_merge_losses.py`, and `CopyLineages`, which has the expected failure.
