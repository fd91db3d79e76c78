# A backup mixed two histories after a rollback of all disks

**Found by.** An independent test of retention and backups.

**Symptom.** The backup succeeded, but its restore lacked commands, and an experiment replayed another lesson.

**Cause.** Files were reused by name, and records by revision. After a rollback both repeat with other content, as do
terms and log indexes.

**Fix.** Each leadership logs a random id, and the state keeps the last index of the newest 1,024 (`LogLineage`). A
backed-up record has that position, and the cluster refuses a backup whose position it lacks. Digests of all blobs were
rejected, because every run would read the whole history. Records of format 1 have no position, so their segments are
compared once. Files that an interrupted run left are copied again.

A review of the fix found that a record of format 1 also holds ticks and experiments, which are now compared too, and that
a backup dropped the revocations that a rollback had lost.

**Test.** `test_rollback_of_all_disks_is_refused_despite_a_higher_revision`.

**Cost.** Additions to version 2 of entries and snapshots. The first backup into a directory of format 1 downloads
everything again.
