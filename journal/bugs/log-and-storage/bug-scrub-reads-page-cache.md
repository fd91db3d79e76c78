# The scrub read the page cache

- **Symptom.** The scrub read a blob 82 times without one disk read, so damage of the medium could accumulate on all members.
- **Cause.** It used ordinary reads, which also kept every small store cached. So did the verification at start, and a repair never read its copy back.
- **Fix.** All three evict the file with `POSIX_FADV_DONTNEED` first.
- **Rejected.** `O_DIRECT` needs aligned buffers and a fallback, and would leave the intact cached copy to other readers.
- **Tests.** `CachedDamageTest.*`, `tests/regression/test_blob_scrub.py`.
- **Cost.** A process restart verifies at the disk's rate: 0.7 s per GiB instead of 0.07 by the earlier measurement. A backfill reads each blob once more.
