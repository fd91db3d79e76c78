# An abandoned log lost the blobs that it shared with the surviving one

- **Found by** reading the export, and reproduced on real processes.
- **Symptom.** After a forced recovery and the deletion of an arena, `log export` of the quarantined log reported that arena as lost.
- **Cause.** A member deleted a quarantined file once it had fetched an identical one. The export read the current log's file instead.
- **Fix.** The quarantined file becomes a hard link, by a rename, so a crash leaves one of two equal files. Without hard links the copy stays.
  The export no longer reads a later generation's files, which may have other content under the same name, unless 0.3.0 wrote the quarantine.
- **Rejected.** Keeping both copies: a member whose disk is half full could not rejoin.
- **Tests.** `test_abandoned_log_keeps_the_shared_blobs_that_the_surviving_log_deletes`, `BlobQuarantine.*`.
