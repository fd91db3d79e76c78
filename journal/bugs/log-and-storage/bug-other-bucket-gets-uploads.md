# A sequencer with another bucket uploaded into it unnoticed (partly open)

**Found by.** The review of bug-other-bucket-reports-loss.md.

**Cause.** No node knew another's `[object_store]` table.

**Fix.** A sequencer's description has its bucket's name. One whose name is not that of most sequencers starts no upload, and `status` names it. It still serves, and `wait` ignores it,
so a rolling change of the bucket works.

**Rejected.** Comparing the endpoints too: one store can have an address per zone, and those sequencers would never upload. So the same name in another store stays unnoticed (U25).

**Cost.** The history of that sequencer's partitions stays on the disks.

**Tests.** `LeaderWithAnotherBucketThanMostSequencersUploadsNothing` and `test_status_names_a_sequencer_with_another_bucket`. The endpoint has an expected failure.
