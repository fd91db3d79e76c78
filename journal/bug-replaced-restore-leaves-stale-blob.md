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
- **Still open.** The deletion or expiry of an unfinished copy frees its id and forgets the digests. With `arena delete` between
  the restores, the symptom is the same. Marking the id as used was not tried: it would end the links of every arena whose restore
  is repeated after a deletion or after more than a day.
- **Test.** `UnfinishedRestore.*` and `test_blob_name_is_not_reused_for_other_content`, which failed before the fix.
  `test_blob_name_of_a_deleted_copy_is_not_reused_for_other_content` is expected to fail.
- **Cost.** A restored record's log entry has its digests, and blobs without one are read twice. The id also changes within one
  history if the unfinished copy stored a blob that the record may yet write: it is from a newer backup, or has the start of an
  experiment that was deleted since. The latter is a known issue, and has an expected failure. Uploads by 0.1.0 or 0.2.0 are not checked.
