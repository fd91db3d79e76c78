# A forced member misses the blobs that it has just isolated (open)

- **Found by** an independent review of the fix in bug-forced-recovery-restores-foreign-blob.md, which caused it.
- **Symptom.** A member that lagged at the upgrade from 0.1.0 was killed after it had isolated its files and before its snapshot was
  durable, and was then forced. An arena that had been deleted meanwhile returned with `corrupt_data`, in 5 of 5 runs.
- **Cause.** The member continues its old log, whose blobs are in `unverified/`. They remain there for a manual copy.
- **Fix.** None was built. Isolating after the save would leave the same window for serving a foreign blob, which is worse.
- **Test.** None.
- **Cost:** none.
