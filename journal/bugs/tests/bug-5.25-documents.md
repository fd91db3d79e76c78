# Contradictions in the documents, and a missing log line

- **Found by** an audit of the promises. An independent test once saw a full disk without `No space left on device` in the log.
- **Cause.** The WAL logged a failure to create a segment only while a batch waited for it. A node that stopped writing within
  its reserve never had such a batch. The pages had not followed changes of the second release.
- **Fix.** The first failure of a series is logged with its cause. Each contradiction was checked against the code, and the
  wrong page corrected.
- **Test.** `Wal.LogsTheCauseOnceWhileItUsesItsReserve`.
- **Cost.** None.
