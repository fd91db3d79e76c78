# Open: a backfill that a full disk stops does not name the cause

- **Found by** an independent test of the core, and a rerun of a full-disk case.
- **Symptom.** With one follower's disk at 100%, `wait` repeats that stored data is being verified or backfilled.
- **Cause.** Not established.
- **Fix.** None was tried.
- **Test.** None.
- **Cost.** None.
