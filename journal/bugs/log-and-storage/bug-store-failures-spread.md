# A failing object store stopped arenas that did not need it

**Found by.** An independent fault test.

| Symptom | Cause | Fix |
|---|---|---|
| With a hung store, a running arena without objects had no frame for 45 s | The fetches of woken arenas held all 16 slots of each simulator | The leader reads an arena's stored blobs before it wakes the arena |
| After a student's removal, an arena without its checkpoint woke all the same, and `wait` failed | Only requests waited for that read, and a removal must succeed without the store | The wake itself waits for it too |
| An arena without its object stayed `starting`, and acknowledged commands that it never applied | The loss was found after the wake | The same read finds it first. A lost checkpoint makes the wake depend on earlier blobs |
| A wake during an outage replayed the whole history, and a hung store gave `no_quorum` | An outage counted as a missing checkpoint | Only a loss selects an earlier state |
| 800 GET/s against `SlowDown` | Retries after 20 and 50 ms | A failed blob is not requested for 400 ms |
| A page of local history took 74 s | Failing reads held both export turns for 5 s each | A turn ends at the store's first failure |
| 5 of 60 arenas moved over 10 Mbit/s | Each of 48 uploads needed 256 kB/s | Uploads and their read-backs need 8 kB/s |
| One status 500 ended `log export`, and its repetition was refused | No retry; the manifest of the interrupted export counted as a backup | Six attempts, and an interrupted export may be repeated |
| Buckets with Object Lock refused uploads | No checksum header | `Content-MD5` |

Recalling the blobs through the log before the wake would also survive an eviction from the cache, but adds a commit per blob to every wake.

**Cost.** A hung upload of 4 MiB is repeated after 9 minutes instead of 20 s. A read can fail for 400 ms after the store is back.

**Tests.** `ObjectStorage.ArenaWakesOnlyOnceTheStoreHasSuppliedItsBlobs`, `RemovalOfAStudentWakesItsArenaOnlyOnceTheStoreHasSuppliedItsBlobs`, `SessionFailsUntilTheObjectsThatItsArenaNeedsAreBack`,
`RepeatedRequestsDoNotRepeatAFailedReadAtOnce`, `Exports.LocalHistoryDoesNotWaitForReadsThatTheStoreFails`, `test_object_store.py`.
