# Concurrent restores mixed the blobs of two histories

- **Found by** an independent review of the attempt in bug-unfinished-restore-holds-id.md. Without that attempt, it needs backups
  from before and after a rollback of all disks.
- **Symptom.** One restore replaced another's unfinished arena, and that one's delayed segment was stored in the new arena. The later
  restore exited with 0, its experiment replayed the other lesson, and the arena made no more ticks.
- **Cause.** An upload named only the arena id and the blob.
- **Fix.** It also names the `history_id`, which the leader draws for each restored record. Any other record refuses it.
- **Test.** `test_late_blob_of_a_replaced_restore_is_refused`, which failed before the fix.
- **Cost.** A new field in the upload's log entry. Stored entries lack it, and apply as before.
