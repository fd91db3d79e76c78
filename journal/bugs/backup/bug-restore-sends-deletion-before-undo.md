# A restore sent a key's deletion before its undo

**Found by.** A lead from an independent review. A proxy confirmed the order; no refused link was observed.

**Symptom.** An undone deletion counted during a restore, or after an interrupted one.

**Cause.** Revocations were sent in ascending order, eight at a time.

**Fix.** Those of keys are sent one at a time in descending order, so an undo and all later deletions precede a deletion.

**Test.** `test_key_deletion_is_sent_after_its_undo_and_later_deletions`, which failed before the fix.

**Cost.** One sequential request for each deletion and undo.
