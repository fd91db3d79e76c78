# Intact objects were reported as lost, and a real loss was forgotten

**Found by.** An independent fault test.

| Symptom | Cause | Fix |
|---|---|---|
| An empty reply or an error page with status 200 gave `corrupt_data` | Any 2xx counted as the range at offset 0, and three equal replies as damage | Only a 206 with content, a 200 of exactly the requested size, or `InvalidRange` describes the object |
| 234 of 720 arenas were still lost 5 s after their objects were back | A partition probed one blob per second, and requests did not read | A request for a stopped arena first reads its lost blobs, at most once per second. A successful probe starts the next |
| `status` showed no loss after a leader change | Only the reader's memory had the list | From partition format 4, the leader logs up to 32 names, and its successors read those blobs |

**Cost.** One log entry per change of the list. A request for an arena with lost objects waits for the store's answer.

**Tests.** `test_evicted_arena_is_unavailable_only_while_the_store_fails`, `ObjectStorage.EveryArenaIsReadableOnceItsOwnObjectIsBack`,
`ObjectStorage.NewLeaderReportsALossUntilTheObjectReturns`.
