# A backup that succeeded did not restore

**Found by.** Independent fault tests.

| Symptom | Cause | Fix |
|---|---|---|
| Two gateways stored 4,200 revocations, and no backup restored any arena | Only each gateway checked the limit of 4,096, also for a restore | The controller enforces it when it logs. A restore may store 16,384 |
| An import that ended at tick 2^63 - 1 failed every restore | The restore refused its empty tail at tick 2^63 | It accepts that tail, so the imports that are stored already restore too |
| One damaged checkpoint in the object store kept its arena out of backups, and failed forks | The fallbacks expected other error codes than the store's `corrupt_data` | One function decides when an earlier state is read. A backup leaves the checkpoint out |
| 16 arenas with 4 MiB of programs failed with `rate_limited` at 100 Mbit/s | Up to 48 threads sent more than the subject's 24 MiB | They share a window of 16 MiB. A timeout grows with the request's body, and restarts with each part of the response |
| A restore with `local_period_s = 0` filled the disks for good | Only archived arenas are evicted, and full disks refused the archival | With that setting, an archival uses the log's reserve. That alone failed: 8 unfinished arenas had 30 MiB of a 300 MiB disk, and the WAL 265. So on a full disk the WAL also shrinks to half |

**Cost.** A restore has at most 16 MiB in flight. A hung gateway ends an upload of 4 MiB after 286 s instead of 30 s.

**Tests.** `test_backup_round_trip.py`, which compares every field of each record after a restore, `RevocationQueue`,
`test_damaged_checkpoint_fails_no_backup_or_fork`, `ObjectStorage.UnusedArenaIsArchivedAndEvictedFromFullDisks`,
`Wal.DeletesReleasedSegmentsOnAFullDisk`, `HttpTest.ClientWaitsForAResponseThatKeepsArriving`.
