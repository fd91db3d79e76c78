# A merge that skipped every arena reset all views

**Found by.** An independent review of the fix for [duplicated arenas](bug-merge-duplicates-deleted-arena.md).

**Symptom.** Each such merge began a log generation, and did not print the copy's id. The check of foreign revocations also refused
a backup because of that copy.

**Cause.** Three functions matched copies, and only one recognised a copy from an entry of another name.

**Fix.** All use `RestoreTarget::find_copy`. `changed_ids` includes skipped arenas.

**Test.** `test_merge_that_skips_a_copy_keeps_the_generation` and `CopyFromOlderBackupTest`; both failed before the fix.

**Cost.** The backup's revocations now also end local links to such a copy without a refusal.
