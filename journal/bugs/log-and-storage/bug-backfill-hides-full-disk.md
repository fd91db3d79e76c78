# A backfill that a full disk stopped did not name the cause

- **Found by** an independent test of the core, and a rerun of a full-disk case.
- **Symptom.** With one follower's disk at 100%, `wait` repeated that stored data is being verified or backfilled.
- **Cause.** A disk counted as full only once the WAL used its reserve or snapshots were long overdue. Preallocated segments can
  last for a long time while every blob write fails. A received snapshot that could not be written was no problem at all in `log
  status`.
- **Fix.** The member's problem has the error of the failed write, until that write succeeds.
- **Test.** `FullDisk.BackfillReportsItsWriteError`, `FullDisk.ReceivedSnapshotReportsItsWriteError`.
- **Cost.** None known.
