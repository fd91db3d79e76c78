# A sequencer with another bucket uploaded into it unnoticed (partly open)

**Found by.** The review of bug-other-bucket-reports-loss.md.

**Cause.** No node knew another's `[object_store]` table.

**Fix.** A sequencer's description has its bucket's name. One whose name is not that of most sequencers starts no upload, and `status` names it. It still serves, and `wait` ignores it,
so a rolling change of the bucket works.

**Second fix.** An independent test ran one sequencer of 0.4.0, which names no bucket, with one correct and one misconfigured sequencer. The tie was broken alphabetically: `status` named the correct one, and the
other evicted 9 of 9 arenas to the wrong bucket. Now all sequencers of a tie upload nothing, and `status` lists the node ids of each bucket. Test: `DifferentBuckets`.

**Open (U25).** While the correct sequencers run 0.4.0, nothing shows a wrong bucket. Stopping all uploads until most are upgraded would fill the disks of correct clusters. `DifferentBuckets` has the expected failure.

**Rejected.** Comparing the endpoints too: one store can have an address per zone, and those sequencers would never upload. So the same name in another store stays unnoticed (U25).

**Cost.** The history of that sequencer's partitions stays on the disks.

**Tests.** `LeaderWithAnotherBucketThanMostSequencersUploadsNothing` and `test_status_names_a_sequencer_with_another_bucket`. The endpoint has an expected failure.
