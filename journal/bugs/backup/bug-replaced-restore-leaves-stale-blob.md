# A replaced restore left a stale blob on an absent sequencer

- **Found by** an independent review of the attempt in bug-unfinished-restore-holds-id.md.
- **Symptom.** A restore was interrupted after a segment, a sequencer stopped, and a backup from the other side of a rollback of all
  disks was restored. The sequencer caught up from a snapshot. As leader, it replayed the other lesson, and the arena made no ticks.
- **Cause.** Both backups have the same entry name, so the second record replaced the unfinished copy and reused its blob names.
  The installation of a snapshot fetches only absent or damaged files.
- **Fix.** An unfinished copy records the digest of each uploaded blob, and passes them on to a copy that replaces it. A record
  replaces it only if it has the same digest for each name, or has advanced too far to ever write that name. Otherwise it gets a new
  id. The command computes the digests that a backup of 0.1.0 or 0.2.0 lacks.
- **Failed attempt.** Uploads without a digest at first counted as different. An independent review showed that this changed the id
  of a restore that 0.2.0 had begun, and undid a stored replacement when the log of an earlier build was applied again
  (`UnfinishedRestore.OfAnEarlierReleaseIsReplaced`).
- **Rejected.** Comparing only the names that both records have: an older record later cuts a segment of the same name itself.
- **Test.** `UnfinishedRestore.*` and `test_blob_name_is_not_reused_for_other_content`, which failed before the fix.
- **Cost.** A restored record's log entry has its digests, and blobs without one are read twice. The id also changes within one
  history if the unfinished copy stored a blob that the record may yet write: it is from a newer backup, or has the start of an
  experiment that was deleted since. The latter is a known issue, and has an expected failure. Uploads by 0.1.0 or 0.2.0 are not checked.

## A deleted or expired copy

- **Symptom.** The same, with `arena delete` or the copy's expiry between the restores.
- **Cause.** Both freed the id and forgot the digests.
- **Fix.** The partition's state keeps them (`DeletedRestores`). A record gets the id only if it passes the same comparison, and then
  inherits them. Beyond 16,384 digests per partition, the id is marked as used instead. A flag in the deletion's entry selects
  this, so stored entries apply as they did.
- **Rejected.** Always marking the id as used would end the links of every arena whose restore is repeated after more than a day.
  Deleting the files when a snapshot arrives would keep every id, but a restarted member's state can be older than its files, so it
  cannot tell which are stale.
- **Test.** `test_blob_name_of_a_deleted_copy_is_not_reused_for_other_content`, which failed before the fix;
  `UnfinishedRestore.DigestsOutlast*` and `DeletedRestores.*`.
- **Cost.** About 45 bytes of snapshot per digest, until the id is restored. Deleting an unfinished copy no longer frees its id for
  a backup that could write other content under one of its blob names, such as an older one.

## What keeping every id would need (U1)

These designs were examined before 0.5.0, and none was built.

| Design | Obstacle |
|---|---|
| Reuse the id once all members have applied the deletion | A member can return with an older disk, which has the blob again |
| A marker file with the `history_id`, so that a member deletes another copy's blobs at a snapshot | Backfill asks for a blob by name, so a member that has not seen the snapshot yet still gives its stale blob to others |
| Upload under a temporary id, and rename the blobs with the last one | Safe, but a new rule for applying entries, and a rename that must survive a crash and a replay of the WAL |
| Fail instead of changing the id | The links end all the same, and the arena could not return to this cluster |
